# C5: etcd snapshot deletes films

- **Found by** the storage tester (a model).
- **Symptom:** Restoring a snapshot deleted chunks and metainfo.
- **Cause:** etcd's entry always won.
- **Fix:** Entries have versions, and hosts write later ones back. A torrent is deleted only once its successor contains it.
- **Test:** `tests/system/test_film_identity.py`.
- **Cost:** A new member of entries. A snapshot no longer undoes a removal.

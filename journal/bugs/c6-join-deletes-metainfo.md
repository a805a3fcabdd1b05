# C6: join deletes metainfo

- **Found by** the storage tester (a model).
- **Symptom:** A joining host lost its metainfo to the fleet's magnet link.
- **Cause:** The superseded torrent was deleted at once.
- **Fix:** It is merged into the fleet's entry first, with the result of indexing.
- **Test:** `tests/system/test_film_identity.py`.
- **Cost:** Nothing.

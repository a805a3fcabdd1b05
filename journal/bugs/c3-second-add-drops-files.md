# C3: second add drops files

- **Found by** the storage tester (a model).
- **Symptom:** A film changed its file after its torrent was added again.
- **Cause:** Only the stored torrent held the choice of files.
- **Fix:** `add` merges into the known torrent, or takes the choice from the record. For an older record it searches by the torrent's digest, or else indexes anew.
- **Test:** `tests/system/test_film_identity.py`.
- **Cost:** Nothing.

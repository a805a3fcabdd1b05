# C7: indexing overwrites trackers

- **Found by** the connectors tester (a model).
- **Symptom:** A tracker that was added during indexing vanished.
- **Cause:** Indexing stored the torrent that it had read at its start.
- **Fix:** Each write merges into the entry that it replaces.
- **Test:** `tests/system/test_film_identity.py`.
- **Cost:** Nothing.

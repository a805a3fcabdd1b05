# C4: restore replaces torrent

- **Found by** the operations tester (a model).
- **Symptom:** A kept film stopped playing after a restore.
- **Cause:** The host's record was paired with the export's torrent.
- **Fix:** The export is merged into the host's torrent.
- **Test:** `tests/system/test_film_identity.py`.
- **Cost:** Exports gain `entry_version`.

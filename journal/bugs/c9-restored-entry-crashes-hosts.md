# C9: restored entry crashes hosts

- **Found by** the api tester (a model).
- **Symptom:** An entry without renditions crashed each host.
- **Cause:** Records were not validated.
- **Fix:** A restore validates record and torrent. A stored invalid record is read as a failed film.
- **Test:** `entry_order_test.cpp`.
- **Cost:** Nothing.

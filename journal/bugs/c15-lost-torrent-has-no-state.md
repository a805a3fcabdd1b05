# C15: lost torrent has no state

- **Found by** the operations tester (a model).
- **Symptom:** `status` exited 0 for a film without a torrent.
- **Cause:** The check failed before it set a state, and a restore skipped the film.
- **Fix:** The film is `incomplete`, and a restore stores its torrent.
- **Test:** `tests/system/test_film_identity.py`.
- **Cost:** Nothing.

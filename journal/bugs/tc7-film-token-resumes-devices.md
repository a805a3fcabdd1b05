# TC7: a token for one film resumes devices

- **Found by** the clients' tester (a model).
- **Symptom:** A lapsed member's devices played the whole library after a token for one screening.
- **Cause:** Every token with a name renewed the lease.
- **Fix:** A token with a `film` claim neither renews nor shortens it.
- **Test:** `devices_test.cpp`: `ATokenForOneFilmResumesNoDevice`.
- **Cost:** None.

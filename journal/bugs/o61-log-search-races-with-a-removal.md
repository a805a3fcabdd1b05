# O61: the search for sanitizer reports races with a film's removal

- **Found by** CI, once.
- **Symptom:** pytest ended with an internal `FileNotFoundError` after the test of `DELETE /v1/films/{film_id}`.
- **Cause:** The module's host was still deleting the film's directories while `Path.rglob()` searched them for logs.
- **Fix:** `os.walk()` skips a directory that has gone.
- **Test:** None of its own; every system test runs that search.
- **Cost:** None.
- **Review:** A second reader (a model) found it as strict as before: it reads the same files.

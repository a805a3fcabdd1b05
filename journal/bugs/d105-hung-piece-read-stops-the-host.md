# D105: one hung read of a source piece stops the host

- **Found by** the core tester (a model).
- **Symptom:** The piece was never fetched again, and each retry took another blocking thread, until kept films stopped
  too. With EACCES, the film stayed `fetching`.
- **Cause:** Pieces were read without the timeout that D31 gave segments, and EACCES was passed on to the reader.
- **Fix:** Pieces use a `ReadRunner`. A piece whose read hangs or is denied is fetched again, and its file stays until
  then.
- **Regression:** A tester of the fix (a model) showed that without a swarm, the piece stayed missing after the fault.
  Its file is now tried again every few seconds.
- **Test:** `test_piece_that_cannot_be_read_is_fetched_again_or_recovered`.
- **Cost:** At most six pieces are read at a time. Writes and removals of pieces still have no timeout, but take at most
  one thread each for a film.

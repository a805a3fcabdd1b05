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
- **Cost:** At most six pieces are read at a time.
- **Later:** Writes and removals took one thread for each film and never failed, so a hung disk could take every thread, keep 64 MiB of
  each film in memory, and block eviction. They now share four threads and fail after 5 s (`WriteRunner`). A timeout for each file, as
  for reads, would let a late write recreate a piece after its film's removal.
  The test is `test_piece_write_that_hangs_times_out_and_is_repeated`.

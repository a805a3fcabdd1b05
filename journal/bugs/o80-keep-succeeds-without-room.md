# O80: `keep` exits with 0 for a restored film that does not fit

- **Found by** the operations tester (a model).
- **Symptom:** The film had no byte stored, and the reason "no host has room for them".
- **Cause:** A film that was kept once is `incomplete`, and the command failed only for `not_kept`.
- **Fix:** It fails whenever the status says that the missing bytes have no room. It goes by the reason, which hosts of
  0.3.0 give too.
- **Test:** `test_keep_fails_for_a_lost_film_that_no_longer_fits`.
- **Cost:** None.

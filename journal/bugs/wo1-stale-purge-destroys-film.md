# WO1: a stale Purge destroys a film that is back

- **Found by** a tester (a model).
- **Symptom:** One operator pressed Purge, another undeleted the film, and the first confirmed. Both copies of the upload were
  destroyed.
- **Cause:** The page sent an unconditional purge, which also removes a live film.
- **Fix:** The page names the removal that it listed, and the catalogue compares that with the entry in the same transaction that
  purges it. The parameter replaces `purge=true`, so a host of release 0.4.0, which ignores it, purges nothing; at worst it moves
  the film to the trash again.
- **Test:** `browser/test_operator_aim.py`: `purgeUndeletedFilm`.
- **Cost:** None.

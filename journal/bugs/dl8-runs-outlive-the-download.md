# DL8: runs of `source` continue after the film is kept

- **Found by** a tester (a model).
- **Symptom:** They saved segments that nobody reads, until one viewer's pause cancelled them all.
- **Cause:** Only the end of being kept was recorded as a cause for planning.
- **Failed fix:** Recording both changes ended the runs at once. The audit then reported `change_without_cause`, rightly: placement changed
  while no statement did. It was reverted, and the bug is open, since it harms no viewer. A fix must let the runs stop working without a change of placement.
- **Test:** `SourceRenditionTest.RunsEndWhenTheFilmBecomesKept`, an expected failure.

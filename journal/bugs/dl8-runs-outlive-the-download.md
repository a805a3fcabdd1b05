# DL8: runs of `source` continue after the film is kept

- **Found by** a tester (a model).
- **Symptom:** They saved segments that nobody reads, until one viewer's pause cancelled them all.
- **Cause:** Only the end of being kept was recorded as a cause for planning.
- **Fix:** Both changes are.
- **Test:** `SourceRenditionTest.RunsEndWhenTheFilmBecomesKept`.
- **Cost:** None.

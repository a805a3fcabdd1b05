# C70: a second `add` replaces a film that was once removed

- **Found by** the operations tester (a model). It is the remainder of C51.
- **Symptom:** After a loss of etcd's data, a host that lacked a kept film added its torrent. If the film had once been removed and
  added again, its id became another episode, or it lost its source tag and its saved segments.
- **Cause:** Any difference in `removal_version` counted as a removal between the two additions, also if the later one had none.
- **Fix:** Only a removal that the later addition records, and that can follow the earlier one, counts.
- **Test:** `SecondOriginTest.SecondAdditionKeepsTheFilesOfAFilmThatWasOnceRemoved`.
- **Cost:** That of C51.

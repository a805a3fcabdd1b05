# C76: a joining single host releases a film that etcd has lost

- **Found by** the operations tester (a model). It is the remainder of C60.
- **Symptom:** After a loss of etcd's data, a single host joined that had released the running fleet's kept film. It became `not_kept`.
- **Cause:** The host published its films before it had copied its peers' entries.
- **Fix:** It copies them first.
- **Test:** `SecondOriginTest.JoiningSingleHostReleasesNoFilmThatOnlyTheRunningHostsHave`.
- **Cost:** One more round of calls at such a start. If no host with the film answers, the later command still wins.

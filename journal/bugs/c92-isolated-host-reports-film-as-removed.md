# C92: an isolated host reports a live film as removed

- **Found by** the operations tester (a model).
- **Symptom:** At a host that had lost etcd and all peers, `keep` exited with 5 for a film that had been added again.
- **Cause:** R26's fix asked the peers, but took their silence as proof of the stored removal.
- **Fix:** If no peer answers, the lookup fails with `catalogue_unavailable`.
- **Still open:** Hosts that are cut off together confirm the removal to each other, as they must while etcd is down for
  all.
- **Test:** `PartitionedHostTest.StoredRemovalIsFinalOnlyIfEtcdOrAPeerAnswers`; `MinorityReportsNoLiveFilmAsRemoved` is
  an expected failure.
- **Cost:** An isolated host answers 503 for a film that really is removed.

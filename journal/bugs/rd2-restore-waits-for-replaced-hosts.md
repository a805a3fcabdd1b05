# RD2: a restore waits for hosts that have been replaced

- **Found by** a tester (a model), in the new replica sets.
- **Symptom:** After the loss of all hosts, `restore` retried the members' state for ever, and restored no film.
- **Cause:** No first replica set is formed while a host is lost, since it may have the records.
- **Fix:** A restore is the operator's word that they are gone: the host that gets it forms the sets. If the lost hosts return, the records of both are joined. The refusal names `status --forget`.
- **Test:** `ReplicaSetTest.ARestoreWorksAfterAllHostsHaveBeenLostAndReplaced`.
- **Cost:** If surviving hosts know the sets, the lost ones must still be forgotten first.

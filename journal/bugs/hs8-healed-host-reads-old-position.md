# HS8, KN10: a read misses the hosts that have confirmed a write

- **Found by** the history tester (a model).
- **Symptom:** Just after a partition, or while the hosts with the latest write were down, a host answered with an older position.
- **Cause:** A read accepted any two hosts that it did not suspect.
- **Fix:** Replica sets that change only by a move; see [the design](../member-replica-sets.md).
- **Test:** `ReplicaSetTest.AHostThatWasCutOffReadsNoOldValue`.
- **Cost:** Those of the design: fleets of two hosts or two sites refuse more.

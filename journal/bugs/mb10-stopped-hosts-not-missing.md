# MB10: stopped hosts stop counting as missing

- **Found by** the members tester (a model).
- **Symptom:** Five minutes after two of five stopped hosts had returned, members of the others got position 0 as known.
- **Cause:** Stopped hosts counted only during a host's first five minutes.
- **Fix:** Replica sets that change only by a move; see [the design](../member-replica-sets.md).
- **Test:** `ReplicaSetTest.HostsThatHaveStoppedTogetherStayMissing`.
- **Cost:** Those of the design: fleets of two hosts or two sites refuse more.

# MB8, HS7: held hosts hide a missing shard

- **Found by** the members and history testers (models).
- **Symptom:** With labels, members whose three hosts were down got position 0, and their devices 404.
- **Cause:** Held hosts were not counted as missing.
- **Fix:** Replica sets that change only by a move; see [the design](../member-replica-sets.md).
- **Test:** `ReplicaSetTest.HeldHostsHideNoMissingRecord`.
- **Cost:** Those of the design: fleets of two hosts or two sites refuse more.

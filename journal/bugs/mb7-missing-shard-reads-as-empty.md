# MB7: a missing shard reads as empty after one write

- **Found by** the members tester (a model).
- **Symptom:** With three hosts down, a member's second request got position 0 as known.
- **Cause:** The first request stored the token's expiry, and any field counted as the record.
- **Fix:** Replica sets that change only by a move; see [the design](../member-replica-sets.md).
- **Test:** `ReplicaSetTest.NoWriteMakesARecordOfLostHostsKnown`.
- **Cost:** Those of the design: fleets of two hosts or two sites refuse more.

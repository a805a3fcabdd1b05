# MB9: a slow growth hides records

- **Found by** the members tester (a model).
- **Symptom:** A minute into a growth on a slow network, some members got position 0 as known.
- **Cause:** A new host took its copy for complete a minute after its first write.
- **Fix:** Replica sets that change only by a move; see [the design](../member-replica-sets.md).
- **Test:** `MemberHistoryTest`.
- **Cost:** Those of the design: fleets of two hosts or two sites refuse more.

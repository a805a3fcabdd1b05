# MB5, HS6: one site of three confirms alone

- **Found by** the members and history testers (models).
- **Symptom:** Once two sites' leases had ended, the third confirmed positions and devices, which its loss then took.
- **Cause:** Sites were counted among the registered hosts.
- **Fix:** Replica sets that change only by a move; see [the design](../member-replica-sets.md).
- **Test:** `ReplicaSetTest.TheLastSiteOfThreeConfirmsNothingAfterTheOthersLeasesHaveEnded`.
- **Cost:** Those of the design: fleets of two hosts or two sites refuse more.

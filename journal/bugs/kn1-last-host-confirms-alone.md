# KN1, EC1, EC14: the last running host confirms alone

- **Found by** the audit.
- **Symptom:** While all other hosts were stopped, one confirmed a position or device, and lost it with its disk. The audit excused that, and any stale read while two sites were down.
- **Cause:** A stopped host had left the fleet, so the quorum shrank.
- **Fix:** Replica sets that change only by a move; see [the design](../member-replica-sets.md). The audit now excuses only two lost disks, or an old disk while another site is down.
- **Test:** `ReplicaSetTest.TheLastRunningHostConfirmsNoWriteAlone`.
- **Cost:** Those of the design: fleets of two hosts or two sites refuse more.

# KN5: old disks miss a revocation that only etcd holds

- **Found by** a review of the project's records (a model).
- **Symptom:** While etcd was down, a fleet that restarted with the revoking host's disk restored served the revoked
  member. The test that showed it had been changed to start etcd first.
- **Cause:** A fleet without etcd counted as current once all hosts had answered and most disks were not empty.
- **Fix:** No disk may be empty or restored. A marker file that contains its own inode number and birth time reveals a
  copy; it is replaced after each change of the revocations.
- **Test:** `test_revocation.py`: `test_revocation_that_only_etcd_holds_is_enforced_while_etcd_is_down`;
  `revocation_faults_test.cpp`: `ReplacedDiskTest`.
- **Cost:** A whole fleet that restarts without etcd, with any disk empty or restored, refuses viewers until etcd
  returns. Up to two small synced writes a second while revocations change.
- **What remains:** a rollback of the block device restores the marker too. Every disk is then bit for bit that of a
  fleet which stopped before the revocation, and which must start without etcd. Only giving up that start would cover
  it.

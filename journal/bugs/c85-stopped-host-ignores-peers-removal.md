# C85: a host that was stopped during the upgrade ignores a peer's removal (open)

- **Found by** the tester of the catalogue's fixes (a model), as a regression of C64.
- **Symptom:** As in C83, without a restore. While etcd was down, the host served the removed film. With an empty etcd, the film returned
  on both hosts.
- **Cause:** That of C83. Before C64, a peer's removal that followed a write of 0.3.0 applied if its revision was higher.
- **Fix:** None. Another etcd's revisions can be higher too, so that rule deleted a kept film (C61's cost), which was worse.
- **Test:** `SecondOriginTest.PeersRemovalAppliesToAHostThatMissedAWriteOfAnEarlierRelease`, an expected failure.

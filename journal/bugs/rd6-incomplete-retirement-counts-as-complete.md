# RD6: a host that crashes during its retirement counts as retired

- **Found by** the project's own list of limits.
- **Symptom:** Two replicas crashed just after `retire` had begun. The third formed the group again and answered without their writes, and no host was reported as lost.
- **Cause:** The roster said `retired` from the start of a retirement, and the directory trusted the registration's `is_retiring`.
- **Fix:** A retiring host is `stopped` in the roster until `Handover` has found all its data safe, and only the roster decides whether a host that leaves is lost. `retire` ends once etcd has that state.
- **Test:** `ReplicaSetTest.TwoHostsThatCrashDuringTheirRetirementsStayReplicas`, `MembershipTest.HostThatLeavesBeforeItsRetirementIsCompleteIsLost`. Tests that retire a `Cluster` without a `Handover` now call `complete_retirement()`.
- **Cost:** An operator who stops a host while it still has data to copy must forget it.

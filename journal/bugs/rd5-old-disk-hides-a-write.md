# RD5: an old disk hides a member's write while a second replica is down (partly open)

- **Found by** the project's own list of limits.
- **Symptom:** A and B confirmed a write and stopped. A started with an old copy of its disk, and answered with C, without the write.
- **Cause:** A copy kept the disk id.
- **Fix:** `members/groups` contains its own inode number and birth time, as the marker of [KN5](kn5-old-disks-miss-a-revocation.md) does. A mismatch gives the disk a new id, so it has no vote until a move has given it all writes. The file is rewritten within 6 s of a write, because `rsync` would otherwise leave it in place.
- **Test:** `ReplicaSetTest.ADiskThatIsRestoredFromItsFilesHasNoVoteUntilItHasAllWrites` and `ARestoreThatOverwritesOnlyTheChangedFilesIsDetected`.
- **Cost:** One more synced write in 5 s on a replica that takes writes. A host whose data directory was moved by copying needs both other replicas before it votes again.
- **What remains:** A block device's snapshot keeps the inode (`MemberLimitTest.ARolledBackBlockDeviceHidesNoWriteWhileItsOtherReplicaIsDown`); see [the limits](../member-replica-sets.md#what-cannot-be-fixed). A restore that skips unchanged files is missed if its copy is from the last 6 s of the host's run.

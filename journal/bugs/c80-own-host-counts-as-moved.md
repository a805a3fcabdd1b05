# C80: a fleet's own host without its `hosts` file undoes commands (partly open)

- **Found by** the tester of the catalogue's fixes (a model), as a regression of C72.
- **Symptom:** Hosts started without that file after a snapshot was restored, or in an empty etcd beside a stale host. A removed film
  returned, `keep` and `rename` were undone, and a kept film that had been added again lost its source.
- **Cause:** Every other epoch counted as another fleet, so all of the host's entries lost to older ones.
- **Fix:** Each entry is compared with etcd's. It loses only if it is from a separate addition, or if a restore has created its key
  later than etcd's, as in a fleet that was filled from an export. Any other entry is merged as before C72.
- **Options not built:** Undoing C72 lets a documented move delete a kept film without any fault. A marker that the operator creates
  leaves that bug in the default.
- **Tests:** `FleetChangeTest.HostWithoutItsHostsFileWrites*`.
- **Cost:** One member of entries, `key_restore_version`. C72 no longer covers a film that the fleet's etcd lacks, or two origins of which
  one is a write of 0.3.0, because such a write also changes the origin within one fleet. C64 applies to those
  (`JoiningHostReleasesNoFilmOfAnEarlierRelease`, an expected failure).
- **What remains:** A host without that file still loses to a film that was added anew to an emptied etcd, and to a snapshot from
  before an earlier loss of etcd's data (`SnapshotFromBeforeADataLossUndoesNoCommandOfAHostWithoutItsHostsFile`, an expected failure).
  Disks and etcd are then those of C72, where etcd's entry must win.

# C78: a disk of 0.3.0 does not catch up from peers (open)

- **Found by** the operations tester (a model). It is a cost of C30's fix.
- **Symptom:** A host stopped on 0.3.0, and started upgraded while etcd was down or empty. It served a removed film and an old title.
- **Cause:** That release stores neither a version nor a revision, so nothing shows that a peer's entry is the later one.
- **Fix:** None. Preferring the peer's entry deleted a kept film (C30).
- **Test:** `EntryOrderTest.DiskOfAnEarlierReleaseGetsLaterChangesFromPeers`, an expected failure.

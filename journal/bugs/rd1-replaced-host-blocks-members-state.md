# RD1: a replaced host still blocks members' state (open)

- **Found by** a tester (a model), in the new replica sets.
- **Symptom:** After one of two hosts, or two of three, were replaced at new addresses, no position was stored.
- **Cause:** Only a forgotten host, or one with another disk, stops counting as a replica.
- **Fix:** None; the refusal and the manual name `status --forget`. A replacement cannot be told from growth during an outage. Accepting it would let the third replica answer without the writes of the other two, and let the cut-off host of two read stale positions. For two hosts it would be safe if a replica answered alone only while it holds its lease, but then the loss of a machine that also runs etcd would end all reads.
- **Test:** `MemberLimitTest.TwoHostsStoreWritesAgainOnceTheLostOneIsReplaced`, an expected failure.
- **Cost:** The operator must forget a replaced host.

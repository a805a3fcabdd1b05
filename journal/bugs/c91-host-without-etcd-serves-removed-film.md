# C91: a host that loses etcd serves a removed film

- **Found by** the core tester (a model).
- **Symptom:** A host whose packets to etcd were dropped opened a removed film for 14 to 16.5 s, beside current peers.
- **Cause:** It asked its peers only after the catalogue's long poll had expired.
- **Fix:** It also asks once the revocations have had no confirmation for 2.5 s.
- **Still open:** The film is served until the next round of copies, for about 6 s in a small fleet. To prevent that,
  `remove` would have to wait for every host, or no film could be opened without etcd.
- **Test:** `PartitionedHostTest.HostWithoutEtcdCopiesARemovalFromItsPeers`, with an expected failure for the remainder.
- **Cost:** The copies from peers begin about 12 s earlier in an outage of etcd.

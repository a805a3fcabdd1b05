# KN3: a surplus segment was dropped on old confirmations

- **Found by** the audit, once.
- **Symptom:** a host with 5% of its CPU time dropped a copy 2.8 and 4.3 s after both replicas had evicted theirs.
- **Cause:** by reading, a confirmation had no age limit. It was not reproduced on real hosts.
- **Fix:** a deletion rests on an offer of the last 2 s, and an older one is repeated first.
- **Tests:** `SegmentsTest.PausedHostAsksAgainBeforeItDeletesASurplusCopy`.
- **Cost:** one more offer for each shard of a long pass.

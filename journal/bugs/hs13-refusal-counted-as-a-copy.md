# HS13, KN45: the count of a retirement's segments

- **Found by** a tester, which is a model (HS13), and the audit (KN45).
- **Symptom:** without etcd, retirements ended at once and 256 of 1,000 segments were lost. With full caches they did not end.
- **Cause:** a refusal lowered the required copies; and what a replica had evicted was offered again, which evicted more.
- **Fix:** a segment is handed over once each replica host has confirmed it, and stays so while that host stays. The retirement must also be in etcd.
- **Tests:** `SiteSegmentsTest.ARefusalCountsAsNoCopyOfARetiringHostsSegments`, `RetirementEndsAlthoughTheReplicasEvictWhatTheyGet`.
- **Cost:** no retirement ends while etcd is down.

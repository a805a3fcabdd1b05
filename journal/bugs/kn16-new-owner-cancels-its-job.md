# KN16: films change owners too easily, and a new owner cancels its first job

- **Found by** the audit, and a review of the design, by a model.
- **Symptom:** With 11 owners in 45 s, one remux job was cancelled 14 times in a minute.
- **Cause:** A handover invalidates the successor's listings, so for a moment no segment was due, and its job was withdrawn. On a leaving host, each change of the membership began another handover. And any host that an edge called took the film after one failed probe of 300 ms.
- **Fix:** A job outlasts the listing of its segment, and a film has one handover at a time. A probe counts only if the caller suspects the owner too, which the callee asks meanwhile. Otherwise the call is forwarded until the callee's own detector suspects the owner. Waiting for that detector in every case would have added 0.7 s to each failover.
- **Test:** `HandoverCancelsNoJobThatTheNewOwnerHasBegun` in `source_rendition_test.cpp`, and `SlowOwnerTest` in `tests/unit/coordination/slow_host_test.cpp`.
- **Cost:** One more call for each forwarded request. Release 0.4.0 lacks that method, so for its edges a failover can take 0.7 s more.

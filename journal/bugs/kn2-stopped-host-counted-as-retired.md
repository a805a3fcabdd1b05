# KN2, ST5, EC2: a stopped host counted as retired

- **Found by** the audit (KN2, then excused: EC2) and by a tester, which is a model (ST5).
- **Symptom:** after SIGTERM to one host of two, films were `kept` with one copy, `status` had no problem, and `playhead add` confirmed an upload on one disk.
- **Cause:** `is_draining` meant both "stops" and "leaves the fleet".
- **Fix:** only `retire` sets `HostInfo::is_retiring`. A host that leaves without it is lost: it counts towards the fleet's size and is reported. The roster has the state `stopped` for it, so that its site is not taken for silent and its viewers still reopen early. The audit no longer excuses an upload with one copy.
- **Tests:** `MembershipTest.StoppedHostCountsUntilItIsForgotten`, `RetirementTest.StoppedHostLeavesFilmsDegradedAndNoNewFilmIsKeptOnOneDisk`, `test_stopped_host_is_reported_and_still_counts`.
- **Cost:** `status` exits with 1 while a host restarts, and a fleet of two admits no new film meanwhile. A host of 0.4.0 that gets SIGTERM still records itself as retired.

# HS9: a resumed owner moves a film that is being watched

- **Found by** the history tester (a model).
- **Symptom:** After a pause of 16 s, the owner moved a corrected film at once, which ended its viewings.
- **Cause:** It asked only itself for viewers, whose leases had expired.
- **Fix:** It asks every host, and a silent one counts as having viewers. A host that hands a film over reports its viewers for one more lease. Three polls in 2 s without that memory failed, because a handover carries no playheads and edges renew them every 4 s.
- **Test:** `tests/system/test_scan_moves.py`.
- **Cost:** A registered host that does not answer delays a move, by at most 6 hours.

# HS9: a resumed owner moves a film that is being watched

- **Found by** the history tester (a model).
- **Symptom:** After a pause of 16 s, the owner moved a corrected film at once, which ended its viewings.
- **Cause:** It asked only itself for viewers, whose leases had expired.
- **Fix:** It asks the hosts that follow it in the film's order (`ViewerPoll`, at most 10). A silent one counts as having viewers until it is suspected, and an owner in a minority waits. The first fix asked every host once a second for each waiting film, and any silent host, or one of 0.4.0, blocked every move for 6 hours. A host that hands a film over reports its viewers for one more lease. Three polls in 2 s without that memory failed, because a handover carries no playheads and edges renew them every 4 s.
- **Test:** `tests/system/test_scan_moves.py`, `viewer_poll_test.cpp`.
- **Cost:** A successor that does not answer delays a move by a few seconds. If it is cut off from the owner but serves viewers, the move ends their viewings.

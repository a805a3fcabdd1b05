# KN66: the control plane adds load while it is loaded

- **Found by** a review of the design, by a model.
- **Symptom:** After a site's loss among 3,000 hosts, comparisons of the roster took 14 calls a second on each host.
- **Cause:** Each change of a host's health rewrote its roster entry, so copies were rarely equal. They were compared each minute even while changes arrived, and transfers queued without a limit. Any refusal by etcd ended all of a host's watches, and was repeated at every member.
- **Fix:** Health changes only the registration. The comparison waits until changes stop, for at most ten minutes, and gossip starts no fifth transfer. A working member's refusal of one request fails only that request.
- **Test:** `ChangeOfHealthRewritesNoRosterEntry` and `CopiesAreComparedOnlyOnceChangesStopArriving` in `membership_test.cpp`, and `etcd_client_test.cpp`.
- **Cost:** A write that a relay has missed after a restore of etcd can stay unseen for eleven minutes instead of one.

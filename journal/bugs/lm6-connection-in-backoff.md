# LM6: a request waits 4 s after a partition has ended

- **Found by** a tester, which is a model.
- **Symptom:** The first fetch between two hosts timed out, although their pings succeeded.
- **Cause:** A connection was replaced only when a call timed out, and a hedged call is cancelled before that. The bulk connection stayed in TCP's backoff.
- **Fix:** A connection is replaced at its next use, or by the sweep, once its retransmission timeout has reached 1 s. A check at the cancellation would come too
  early, after 0.4 s of silence.
- **Test:** `ConnectionThatLosesAllPacketsIsReplacedAfterACancellation` in `tests/unit/net/rpc/socket_rpc_test.cpp`.
- **Cost:** One `getsockopt` for a call on a connection that has been quiet for a second.

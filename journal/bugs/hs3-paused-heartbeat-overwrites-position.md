# HS3: a paused heartbeat replaces a later position

- **Found by** a tester (a model).
- **Symptom:** Behind a load balancer, a page paused at 72 s and the member set 400 s. The page's next heartbeat stored 72 s.
- **Cause:** Each host compared the statement with its own last position, and dated any difference anew.
- **Fix:** [Event timestamps](../event-timestamps.md): a statement that repeats a stopped position keeps the earliest date that
  the majority has.
- **Test:** `position_date_test.cpp`: `PausedHeartbeatsAtAnyHostDoNotReplaceALaterPosition`.
- **Cost:** None.

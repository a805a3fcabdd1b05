# A saved segment counts as lost when its fetch times out

- **Found by** a model, in a ramp of load on six hosts.
- **Symptom:** With full links, 19 changes of placement named a lost segment, and none was lost.
- **Cause:** The owner took any failed fetch for a loss, also a timeout at a replica host that answered pings.
- **Fix:** After such a timeout the edge tries again. The segment is lost only if a later fetch fails too. A miss, damage
  and a suspected host still count at once.
- **Test:** `SavedSegmentIsLostOnlyAfterASecondFetchHasTimedOut` in `tests/unit/coordination/slow_host_test.cpp`. The ramp was not repeated.
- **Cost:** If every host that has the segment hangs in its read, the segment is made again two timeouts later.
  A link that stays full through two fetches still causes a false loss.

# D107: segments that outlive a missed removal keep one replica

- **Found by** the operations tester (a model).
- **Symptom:** One host of two was paused while a film was removed and added again. After `prepare`, its segments had
  one copy.
- **Cause:** The paused host saw only the new record, with the same source, and kept its copies. The other had deleted
  its own, and nothing offered them again.
- **Fix:** Once a film with a new `removal_version` is ready, a host offers the segments of its source that it has.
- **Test:** `SegmentsTest.ReplicaThatMissesARemovalOffersTheSegmentsThatItRetains`.
- **Cost:** One more offer for such a film.

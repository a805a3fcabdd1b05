# C93: a copy in transit outlives its source

- **Found by** a developer (a model), from a failure of `test_host_that_missed_the_removal_drops_the_old_segments_and_chunks`.
- **Symptom:** One init segment of a removed film stayed on both hosts after its id had been added with another file. It
  was never served, because its source tag differs.
- **Cause:** The returning host sent it while it deleted the old source's segments, and the receiver replicated it back.
  Hosts purged other sources only when the film's entry changed.
- **Fix:** A host that saves a segment of another source purges again 20 s later. It does not do so at once, because its
  own entry may be the outdated one.
- **Test:** `SegmentsTest.SegmentThatArrivesAfterItsSourceWasReplacedIsRemoved`.
- **Cost:** A host whose entry stays outdated for over 20 s deletes its copies of the new source's segments, but no
  source chunk.

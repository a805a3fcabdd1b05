# HS14: a silent site left new segments with one copy

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** 180 of 1,000 new segments had one copy.
- **Cause:** the second copy was the encoder host's own, which is none if that is the remaining replica host.
- **Fix:** new segments also go to a substitute, which readers ask last. It is no replica host, because it lacks the older segments and its answer would hide them. A first attempt made the second copy only where none existed, and the case still failed: no reader finds the encoder host's copy. A second did not repeat a failed offer. The tester's case allows 20 s for 2,000 segments, and still fails on a busy machine, where the backlogs took 53 s; it passes if it waits for them.
- **Tests:** `SiteSegmentsTest.NewSegmentsGetTwoCopiesWhileASiteIsSilent`.
- **Cost:** none.

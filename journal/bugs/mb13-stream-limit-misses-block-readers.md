# MB13: the stream limit misses block readers

- **Found by** the members' tester (a model).
- **Symptom:** Three players that refilled every 20 s all played on with a limit of one.
- **Cause:** A stream was forgotten 15 s after its last read.
- **Fix:** Streams are remembered for a minute. A link that reads as much as it would have played during a gap keeps its
  start; one that does not has paused, and is new.
- **Test:** `stream_limit_test.cpp`: `LinksThatRefillEveryTwentySecondsAreCounted`,
  `ALinkThatResumesAfterAPauseIsTheNewerStream`.
- **Cost:** None.

# V25: WebKitGTK skips film and loses the rate in a wait

- **Found by:** the library's random walk, written by a developer (a model)
- **Symptom:** After a seek to 17 s had waited 3 s for its audio, the position was 20.9 s under a still picture of 23.3 s. A
  rate that was set from 2 to 1 during the wait stayed 2, although `playbackRate` read 1.
- **Cause:** WebKitGTK's clock runs on during such a wait, and it drops a change of rate meanwhile.
- **Fix:** After a wait of over 0.5 s, or one with a change of rate, the library seeks to the position of the wait again. A
  first attempt compared the position before and after the wait, and failed: the clock jumps only after the wait has ended.
- **Test:** `test_webkit_continues_at_the_position_and_rate_of_a_wait` in `tests/system/browser/test_embedding.py`.
- **Cost:** In WebKit, one seek inside the buffer after each such wait.

# V14: Automatic quality stays low after one stall

- **Found by:** the player tester (a model)
- **Symptom:** A nearly still film stayed in a transcode on a link of ten times its bit rate.
- **Cause:** Transfers under 50 kB were ignored, so nothing replaced the one slow measurement.
- **Fix:** Small transfers add up to one measurement of 50 kB. It includes latency, so it counts only if it raises the
  estimate.
- **Test:** "small transfers raise the estimate after a stall, and never lower it" in `web/tests/unit/quality.test.js`.
- **Cost:** Segments of a packet or two may overstate a slow link. The first long transfer of the higher rendition corrects
  that after a second.

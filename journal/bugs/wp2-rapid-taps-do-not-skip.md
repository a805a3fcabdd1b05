# WP2: rapid taps on a hidden skip button do nothing

- **Found by** a tester (a model).
- **Symptom:** With the controls hidden, six taps on "Forward", 200 ms apart, did not skip at all.
- **Cause:** The first tap lands on the picture and reveals the button. The guard against double presses took every later tap for
  one on another control, and each ignored tap extended its interval.
- **Fix:** A skip button after the picture does not count as another control. The first attempt changed only the check of touches,
  and gave three skips of five: the check of clicks also sees the clicks that taps cause.
- **Test:** `browser/test_page_details.py`: `tapHiddenSkipButton`.
- **Cost:** None.

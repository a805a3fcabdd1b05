# V27: A segment's 410 is fatal if the next statement succeeds

- **Found by:** the player tester (a model), by reading
- **Symptom:** Playback failed although the viewing could be replaced.
- **Cause:** Only a statement could cause a reopening.
- **Fix:** A replaceable `viewing_closed` of any request does.
- **Test:** "a viewing that is closed for segments is replaced, although a statement succeeds" in
  `web/tests/unit/viewing.test.js`.
- **Cost:** None.

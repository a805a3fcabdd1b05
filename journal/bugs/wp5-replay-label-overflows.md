# WP5: "Watch again" spills out of its button

- **Found by** a tester (a model).
- **Symptom:** On a phone, the words were drawn over the edges of a circle of 52 px.
- **Cause:** The phone's rule, which hides them, had the specificity of the general rule, and precedes it in the bundle.
- **Fix:** The phone's rule is more specific. The other half of WP5, a wrapped cue under the seek bar, is open.
- **Test:** `browser/test_page_details.py`: `measureReplayButton`; `measureWrappedCue` is an expected failure.
- **Cost:** None.

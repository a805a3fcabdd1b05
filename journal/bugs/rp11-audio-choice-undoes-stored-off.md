# RP11: after a reload, choosing the audio undoes a stored "Off"

- **Found by** a tester (a model) of that fix.
- **Symptom:** As [WP4](wp4-audio-choice-undoes-subtitles-off.md), after a reload.
- **Cause:** Subtitles that the player's options name did not count as a choice.
- **Fix:** They do.
- **Test:** `browser/test_positions.py`: `test_subtitles_that_follow_the_audio_are_no_choice`.
- **Cost:** None.

# WP4: choosing the audio turns on subtitles that were turned off

- **Found by** a tester (a model).
- **Symptom:** After subtitles, "Off" and another audio track, the subtitles were on.
- **Cause:** The library took any subtitles that equal the audio's default for that default.
- **Fix:** Once the viewer has selected subtitles or turned them off, they no longer follow the audio.
- **Test:** `browser/test_positions.py`: `test_subtitles_that_follow_the_audio_are_no_choice`.
- **Cost:** None.

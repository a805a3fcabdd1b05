# TC2: choosing the audio replaces the member's subtitle language

- **Found by** a tester (a model).
- **Symptom:** A member with French subtitles chose an English dub. The subtitles followed it to off, and the next film had none.
- **Cause:** The page stored every change of the subtitles as a choice.
- **Fix:** Subtitles that change together with the audio are not stored.
- **Test:** `browser/test_positions.py`: `test_subtitles_that_follow_the_audio_are_no_choice`.
- **Cost:** None.

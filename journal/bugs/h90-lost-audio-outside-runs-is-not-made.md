# H90: lost audio is not made outside the due part of a run

- **Found by** a tester (a model), as a lead.
- **Symptom:** Beside saved video, a lost audio segment one behind the playhead or 100 s ahead got `hold_timeout` at
  every request.
- **Cause:** Only the due cursor of a run started an audio job (H48), and the hold window is wider than that.
- **Fix:** A poll for audio or subtitles lists its block in the watched renditions. If only the video is there and no
  run is due at that segment, the track gets a job of its own. No run changes.
- **Test:** `test_lost_audio_is_made_again_throughout_the_hold_window`.
- **Cost:** Such a poll may list a block earlier than the plan would.

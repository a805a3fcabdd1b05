# V5: Switches restart playback in WebKitGTK

- **Found by:** the player tester (a model)
- **Symptom:** Each switch between codec strings restarted playback, and intact renditions were dropped.
- **Cause:** WebKitGTK has no `changeType()`, and the exception counted as a decoder failure.
- **Fix:** Without `changeType()`, the new init segment alone changes the profile. A `source` of another codec than the
  transcodes is not offered there.
- **Test:** `test_webkit_switches_between_codec_profiles_without_a_restart` in `tests/system/browser/test_embedding.py`.
- **Cost:** WebKitGTK needs a transcode for VP9, AV1 and HEVC films.

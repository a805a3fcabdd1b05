# V30: WebKitGTK skips a still picture of source

- **Found by:** the clients tester (a model)
- **Symptom:** With no frame from 5 to 13 s, playback jumped to 13 s and froze for 13 s.
- **Cause:** In a film with B-frames, WebKitGTK leaves a gap for the long frame, which the library skipped, and its source
  buffer stays `updating` for good.
- **Fix:** In WebKit, a gap inside appended `source` makes the player start anew without `source`. Changing the rendition in
  the same source buffer failed, because that never became idle.
- **Test:** `test_webkit_plays_through_a_still_picture` in `tests/system/browser/test_embedding.py`. A first version without
  B-frames passed without the fix.
- **Cost:** A wait for the transcode's first segment, and an encoder for the rest of that viewing.

# O91: GStreamer's decoder fails in WebKitGTK on Debian 13

- **Found by:** the developer who ran the suite on Debian 13 (a model), at a load average of about 100 on 32 cores.
- **Symptom:** With WebKitGTK 2.52.6 and gst-libav 1.26.2, two system tests failed:
  - `test_picture_and_sound_are_right_after_each_round`: at a switch from `source` to `360p`, the player restarted playback.
    That switch alone gave "Failed to send data for decoding" in 5 of 8 tries, and in 0 of 20 on Debian 12.
  - `test_webkit_starts_at_its_position_after_an_action_before_the_first_frame`: the web process aborted with
    "video meta uses 864x480 instead of 854x480".
- **Cause of the error:** The player appended the transcode over the buffered `source`. WebKitGTK then never gave its decoder the transcode's second
  frame. libavcodec allocated a picture for the missing reference, and gst-libav 1.26 took the next frame in flight for a "ghost frame" and
  discarded it. Its demuxer shifts each fragment of `source` by that fragment's largest negative composition offset, which may be why the frames collide.
- **A failed attempt** delayed the seek across the switch's gap, in case its flush interrupted the decoder. The error came in
  9 of 10 tries, 7 of them without any seek.
- **Fix:** In WebKit, the player removes `source` before it appends there. The switch restarted playback in 4 of 4 tries before, and in 0 of 5 after.
- **The abort is a limit.** It is gst-libav's own check of a padded frame's width. A page with only a `<video>` element, an MP4 file from FFmpeg and a seek after
  `loadedmetadata` crashed at its 22nd start at 854x480, and in none of 40 at 1920x1080. The ladder could avoid such widths, but `source` cannot.
- **Test:** `tests/system/browser/test_webkit_decoder.py`. Only GStreamer 1.26 fails it without the fix.

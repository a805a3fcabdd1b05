# O91: GStreamer's decoder fails in WebKitGTK on Debian 13 (open)

- **Found by:** the developer who ran the suite on Debian 13 (a model), at a load average of about 100 on 32 cores.
- **Symptom:** With WebKitGTK 2.52.6 and gst-libav 1.26.2, two system tests failed:
  - `test_picture_and_sound_are_right_after_each_round`: at a switch from `source` to `360p`, the player restarted playback.
    That switch alone gave "Failed to send data for decoding" in 5 of 8 tries, and in 0 of 20 on Debian 12.
  - `test_webkit_starts_at_its_position_after_an_action_before_the_first_frame`: the web process aborted with
    "video meta uses 864x480 instead of 854x480".
- **Cause:** The abort is gst-libav's own check of a padded frame's width. The decode error comes at the change of the
  stream's parameters; why the decoder refuses that packet is unknown.
- **A failed attempt** delayed the seek across the switch's gap, in case its flush interrupted the decoder. The error came in
  9 of 10 tries, 7 of them without any seek.
- **Test:** `tests/system/browser/test_webkit_decoder.py`, an expected failure.
- **Cost:** A short interruption at such a switch. The abort ends the page.

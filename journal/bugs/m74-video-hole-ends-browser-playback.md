# M74: A hole in the video ends a plain link of `source` in browsers

- **Found by:** a tester (a model), as a lead
- **Symptom:** With a sixth of a Matroska or MP4 file zeroed, hls.js and Chromium's own player failed at or before the hole.
- **Cause:** The remuxer copied the corrupt frames, and any decoding error is fatal in Chromium.
- **Fix:** From a frame that is malformed or ends in a hole up to the next intact keyframe, only the second header lists the frames.
  Browsers hold the frame before, FFmpeg and mpv conceal as before, and the `skip` box sends the player library to a transcode.
  Both players then passed each of three holes in both containers.
- **Failed attempt:** Omitting only the corrupt frames. Chromium then failed on their dependants in 3 of 12 runs.
- **A regression:** A padded frame before silent PCM in a MOV file counted as a hole, as a reviewing tester (a model) showed. In MP4, the
  zeros must now reach the next frame (`ZeroPaddingBeforeSilentPcmIsNoHole`).
- **Test:** `FramesFromAHoleUpToTheNextKeyframeAreHiddenFromBrowsers` in `tests/unit/libav/source_fidelity_test.cpp`.
- **Cost:** VLC holds the picture too. Damage that leaves the NAL units well formed still reaches the decoder.
- **The clock:** After keyframe intervals that were lost whole, hls.js was ahead by their duration (14 s at the frame of 10 s). The held
  frame's duration had moved the later intervals in its playlist, and it shifts one that begins elsewhere. Now a frame is held only to
  the next seek point, and a lost interval has a sample of its own without a picture. Chromium passed with H.264 in Matroska and MP4, and
  with AV1. It stopped at VP9's filler, so that codec repeats a reference frame. Firefox played past the hole in all four.

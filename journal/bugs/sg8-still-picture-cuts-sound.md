# SG8: a long still picture cuts the sound

- **Found by** the segments tester (a model).
- **Symptom:** MPEG-TS and VOB with B-frames and a still of over 10 s got 100 ms of silence, and lost their copied audio.
- **Cause:** The step is one of decoding times, but the sound was compared with presentation times. In a program stream, the frame after the step can also begin before that sound in the file.
- **Fix:** `has_audio_between()` uses decoding times, and looks as far as the following frame.
- **Test:** `interrupted_tracks_test.cpp`.
- **Cost:** None.

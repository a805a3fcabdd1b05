# V123: mpv's forward seek goes back on a link of `source`

- **Found by** the clients tester (a model).
- **Symptom:** With keyframes 10 s apart, a seek by 5 s beyond mpv's cache returned to the previous keyframe.
- **Cause:** By reading: libavformat's demuxer seeks to the entry that contains the target in either direction, and mpv
  plays from its keyframe.
- **Still open:** No fix was tried. The request does not tell the host the seek's direction.
- **Test:** `test_mpv_seeks.py`, an expected failure.

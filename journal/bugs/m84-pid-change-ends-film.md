# M84: An MPEG-TS film ends where its streams move to other PIDs

- **Found by:** the media developer (a model), in a variant of [M80](m80-video-codec-change-ends-film.md)
- **Symptom:** Two joined recordings of 9 s with different PIDs give a film of 9 s, without a message.
- **Cause:** libavformat makes new streams of the second part, and a film has only the video stream that was selected at its start.
- **Fix:** Indexing reads the PID and the first start code of the video at seven offsets, at the end and before each timestamp jump, and
  bisects a change that lasts 16 frames. It counts only if libavformat finds a picture after it and the previous video is gone, which
  rules out a multiplex. A new audio PID at a jump counts too. Each part has its own demuxer. The film takes its size and its tracks from
  the first part, or from a later one that has more. A leading fragment without a picture is skipped: it had failed indexing, or silenced
  the sound.
- **Failed attempt:** Taking the tracks from the first part alone lost all sound after a silent first part.
- **Open:** Audio that moves to another PID while the video and its timestamps continue is silent, as in FFmpeg. A part with fewer than
  16 frames or without a decodable picture is skipped.
- **Test:** `AChangeOfTheVideoPidDoesNotEndTheFilm` and `StreamPartsTest` in `tests/unit/libav/decoder_state_test.cpp`, whose
  `SoundFollowsItsPidWithoutATimestampJump` is expected to fail.
- **Cost:** Indexing MPEG-TS reads its first 16 frames, and seven more probes beside those for jumps. A change costs a bisection, and the
  index stores the head of each part in a new member, `layout.parts`. Older indexes lack it and open as before.

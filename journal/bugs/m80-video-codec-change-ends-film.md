# M80: An MPEG-TS film ends where its video codec changes

- **Found by:** the media developer (a model), in a variant of [M44](m44-audio-codec-changes.md)
- **Symptom:** Two joined recordings of 7 s, in MPEG-2 and H.264, give a film of 7 s. FFmpeg shows no picture of the second either, but plays its sound.
- **Cause:** The first codec's parser finds no frame in the second part, and only the video shows timestamp jumps.
- **Failed attempt:** Indexing refused a film if two program map tables stated different codecs for the video's PID. That also refused
  films that play whole ([M85](m85-codec-change-refusal-rejects-playable-films.md)), and was reverted.
- **Fix:** Such a change begins a part, as in [M84](m84-pid-change-ends-film.md). The start codes of the frames show it, and not the
  tables. The decoder is drained and replaced at a part's first keyframe.
- **Test:** `AChangeOfTheVideoCodecDoesNotEndTheFilm` and `StreamPartsTest.EveryVideoCodecOnOnePidPlays` in
  `tests/unit/libav/decoder_state_test.cpp`.
- **Cost:** That of M84.

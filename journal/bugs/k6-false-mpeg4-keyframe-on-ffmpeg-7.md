# FFmpeg 7: a false MPEG-4 keyframe went unnoticed

- **Found by:** the release checks on Debian 13.
- **Symptom:** An MP4 file that flags every frame gave other frames than FFmpeg.
- **Cause:** A false keyframe was recognized by a first output of type P or S. FFmpeg 7 first outputs its grey reference
  picture, without a type.
- **Fix:** In a reordered stream, a first output without a type also means a false keyframe.
- **Test:** `IrregularFilmTest`, `Mp4Mpeg4WithEveryFrameFlagged`, on Debian 13.
- **Cost:** Nothing.

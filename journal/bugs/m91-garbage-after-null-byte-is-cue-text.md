# M91: Garbage after a trailing NUL byte shows as cue text

- **Found by:** on record as a lead; reproduced by the media developer (a model)
- **Symptom:** Leftover bytes after the end of a subtitle file were appended to its last cue.
- **Cause:** The fix of [M81](m81-null-byte-in-subtitle-file.md) removed the NUL byte at which libavformat had stopped.
- **Fix:** Before its encoding is detected, a file ends at the first NUL byte after its last timestamp, if an empty line precedes that
  byte or binary data follows it. Plain text after a NUL byte within a cue may be that cue's, and stays. UTF-16 is not examined.
- **Test:** `GarbageAfterATrailingNullByteIsNoCueText` in `tests/unit/libav/subtitles_test.cpp`.
- **Cost:** None.

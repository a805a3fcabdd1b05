# FFmpeg 7: a gap in an audio file was refused

- **Found by:** the release checks on Debian 13.
- **Symptom:** The four segments in a gap got `source_damaged` instead of silence.
- **Cause:** FFmpeg 7 writes a codec delay for AC-3. The last packet before the gap was at 10.992 s and its cue point at
  10.997 s, so the seek skipped it, and the check for a gap began after the gap.
- **Fix:** The check seeks further back until it has a packet before the segment.
- **Test:** `AudioFilesTest.ADelayAndAGapInTheTimestampsAreSilence`, on Debian 13.
- **Cost:** Nothing.

# SG13: field-coded HEVC is letterboxed

- **Found by** the segments tester (a model).
- **Symptom:** In Matroska from mkvmerge, the ladder showed the picture at half its height between black bars.
- **Cause:** libavcodec outputs each field as a frame, and the container states the height of both.
- **Fix:** Such a field gets half the pixel aspect ratio.
- **Test:** `PictureLabelsTest.AFieldOfHevcFillsTheFrameThatMkvmergeStates`.
- **Cost:** None.

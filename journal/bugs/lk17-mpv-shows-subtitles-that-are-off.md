# LK17: mpv shows subtitles that are off

- **Found by:** the links tester (a model)
- **Symptom:** It showed the first text track of every plain link.
- **Cause:** libavformat takes the default flag from the Matroska segment, where it is set unless it is stated.
- **Fix:** The manifest asks for segments with the flag cleared, except in the default track.
- **Test:** `VlcAndMpvAreToldWhichTextTrackToShow` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** None.

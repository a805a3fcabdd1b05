# LK16: GStreamer ignores a link's position

- **Found by:** the links tester (a model)
- **Symptom:** It started at 0.
- **Cause:** It ignores `EXT-X-START`.
- **Fix:** Its playlists begin at the position.
- **Test:** `PlaylistsOfGStreamerBeginAtThePosition` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** It cannot rewind before that position.

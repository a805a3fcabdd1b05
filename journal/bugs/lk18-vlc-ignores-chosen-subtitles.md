# LK18: VLC ignores a link's chosen subtitles

- **Found by:** the links tester (a model)
- **Symptom:** It showed none.
- **Cause:** It ignores `DEFAULT=YES`.
- **Fix:** It gets an `.m3u` file with `sub-language`. My first fix, `sub-track`, chose the wrong track, because VLC does not number a playlist's tracks in their order.
- **Test:** `VlcAndMpvAreToldWhichTextTrackToShow` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** VLC's menu then lacks the other tracks of that language, or all others if the language is unknown.

# TC6: playing a link in mpv overwrites the member's subtitle language

- **Found by:** the clients tester (a model)
- **Symptom:** A member's French became English after 35 s of a film that has only English subtitles.
- **Cause:** mpv selected the first text track by itself ([LK17](lk17-mpv-shows-subtitles-that-are-off.md)), and a track that is read alone counts as a choice.
- **Fix:** That of LK17: mpv no longer reads a track that is not the default.
- **Test:** That of LK17.
- **Cost:** None.

# V29: WebKitGTK never starts with selected subtitles

- **Found by:** the clients tester (a model)
- **Symptom:** `readyState` stayed 2 with 30 s buffered, until `playback_failed`.
- **Cause:** WebKit waits for the tracks that were enabled before its media, and a `<track>` without `src` never loads.
- **Fix:** In WebKit, the track's mode is set at `loadedmetadata`.
- **Test:** `test_webkit_starts_with_selected_subtitles` in `tests/system/browser/test_embedding.py`.
- **Cost:** None.

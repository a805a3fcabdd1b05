# TC8: an original link's track numbers select another language

- **Found by:** the clients tester (a model)
- **Symptom:** In a file whose first audio and subtitle streams have unsupported codecs, the numbers of the French tracks selected mpv's English ones.
- **Cause:** `file_tracks` counted the film's tracks, and players count the file's streams.
- **Fix:** The index records the omitted streams, and `file_tracks` has a placeholder for each. An index of an earlier profile lacks them until its film moves.
- **Test:** `test_file_tracks_count_the_streams_that_give_no_track` in `tests/system/test_original_links.py`.
- **Cost:** `file_tracks` can have ids that are no tracks of the film.

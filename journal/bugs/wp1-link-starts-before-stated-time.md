# WP1: A link starts before the time that the page states

- **Found by:** the pages tester (a model)
- **Symptom:** mpv began 3 to 8 s earlier.
- **Cause:** The page rounded the position to a transcode's segment, and mpv gets the keyframe intervals of `source`.
- **Fix:** An adaptive link's position is rounded to a keyframe if the film has `source`.
- **Test:** `test_page_gives_links_that_start_where_it_says` in `tests/system/browser/test_other_devices.py`.
- **Cost:** The link starts up to a keyframe interval before the page's position in every player.

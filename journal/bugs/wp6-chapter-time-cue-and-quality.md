# WP6: a chapter's time, a stale cue and a lost quality

- **Found by** a tester (a model).
- **Symptom:** A chapter at 1:00 was listed as 0:59. The last cue stayed beside the notice of a failure. The next episode began in
  "Auto" after a member had chosen a quality.
- **Cause:** The timeline begins at the first frame, so the chapter was at 59.979 s, which was rounded down. Chromium goes on drawing
  a cue after the media has been released, although `activeCues` is empty. Each episode has a new player, which was given no quality.
- **Fix:** Chapter times are rounded to the nearest second, a failure hides the video element, and the page passes the quality on
  if the episode has that rendition.
- **Test:** `browser/test_page_details.py`: `listChapterTimes`, `measureCueAfterFailure`, `removeNextEpisode`.
- **Cost:** None.

# D106: a film from an export of 0.3.0 is kept without a font that its swarm has

- **Found by** the operations tester (a model).
- **Symptom:** If the video was whole first, the download stopped, and `/fonts` later answered without the font.
- **Cause:** The record has `was_kept` and no `kept_optional_files`, and only a film that had never been kept got
  `late_files` (D78).
- **Fix:** Any running download goes on for the optional files, unless an earlier one has timed out on them (D90).
- **Test:** `test_film_that_is_downloaded_again_gets_a_font_that_its_record_does_not_list`.
- **Cost:** As in D78, the film is `kept` while those files are still being downloaded.

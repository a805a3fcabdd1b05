# V91: a test measures a subtitle image that has been replaced

- **Found by** `test_bitmap_subtitles_are_drawn_over_the_picture`, once, on an overloaded machine.
- **Symptom:** The image had a rectangle of zeros, as a detached element has.
- **Cause:** By reading: the test found the element in one call and measured it in another, and each cue change replaces
  the image.
- **Fix:** One script does both. The assertions are unchanged.
- **Test:** The same test. The failure was not reproduced.
- **Cost:** None.
- **Review:** A second reader (a model) found it as strict as before: a missing element still fails.

# V21: A seek to the end keeps the old picture

- **Found by:** a tester in a browser (a model)
- **Symptom:** The old picture stayed under "5:00 / 5:00", and a paused film had no "Watch again".
- **Cause:** No frame has the time of the film's end. The media's duration can also exceed the film's by an audio frame, so a
  paused element had not ended.
- **Fix:** Such a seek goes to the last frame first. A playing element then ends by itself, and a paused one is moved to its
  own duration.
- **Test:** `test_seek_to_the_end_shows_the_last_picture_and_ends` in `tests/system/browser/test_embedding.py`.
- **Cost:** None.

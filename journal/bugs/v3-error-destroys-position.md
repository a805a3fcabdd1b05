# V3: A fatal error destroys the saved position

- **Found by:** a tester in a browser (a model)
- **Symptom:** After a revocation and a new sign-in, the film started at 0:00.
- **Cause:** The page saved the opening position while `video.played` was empty, and releasing the media empties it.
- **Fix:** The page remembers that the film has played. That also covers restarts after a decoder failure or a profile move.
- **Test:** `test_error_that_ends_playback_keeps_the_position` in `tests/system/browser/test_player_page.py`.
- **Cost:** None.

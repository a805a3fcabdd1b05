# V10: A profile move during an outage is missed

- **Found by:** the player tester (a model)
- **Symptom:** A film of 180 s ended at 154 s.
- **Cause:** Only the reply that closes a viewing told of a move. A viewing that was replaced after a timeout kept the old
  timeline and init segments.
- **Fix:** After each reopening, and before any request to the new viewing, the library reads the film and compares its
  profile, duration and segment count. This needs no new field, so it works with hosts of 0.3.0, beside which moves happen.
- **Test:** `test_profile_move_is_followed_despite_errors_and_a_seek[False]` in `tests/system/browser/test_playback.py`.
- **Cost:** One more round trip for each reopening.

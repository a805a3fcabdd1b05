# V22: "Watch again" takes the position of Forward

- **Found by:** a tester in a browser (a model)
- **Symptom:** On a phone, repeated taps past the end restarted the film.
- **Cause:** The prompt was 150 px wide, and pushed its neighbours aside.
- **Fix:** On a phone it is an icon of the size of the button that it replaces, so nothing moves.
- **Test:** `test_skips_past_the_end_do_not_restart_the_film_on_a_phone` in `tests/system/browser/test_player_page.py`.
- **Cost:** On a phone, only screen readers get its text.

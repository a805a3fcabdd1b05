# LK13: A retired host keeps FFmpeg and mpv

- **Found by:** the links tester (a model)
- **Symptom:** mpv went on using a host that could be switched off.
- **Cause:** The redirect lacked `redirected=true`, so the manifest had no `BaseURL`. The film's own file had no redirect.
- **Fix:** Both are added. libavformat may cache the file's redirect, because it would return to the first URL at each seek.
- **Test:** `RetiringHostRedirectsSoThatLibavformatStaysAway` in `tests/unit/edge/link_offer_test.cpp`, and `test_retired_host_redirects_a_player_that_opens_the_films_own_file` in `tests/system/test_link_hosts.py`.
- **Cost:** None.

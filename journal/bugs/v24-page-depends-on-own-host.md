# V24: The page depends on its own host

- **Found by:** a tester in a browser (a model)
- **Symptom:** With that host paused, an open and a link took 16 s each. With it dead, signing in hung, and ASS turned plain
  without a notice.
- **Cause:** An open may be held, so only its timeout ended it. Signing in knew only the page's host. A renderer that failed
  to load was not reported.
- **Fix:** A request that takes 0.5 s starts health checks of its host, and moves on when one fails; the last attempt is
  never given up early. The known hosts outlast a sign-in. The content security policy allows the renderer only from the
  page's own host, so the cues stay plain, now with a notice.
- **Test:** `test_page_does_not_depend_on_its_own_host` in `tests/system/browser/test_player_page.py`, and
  `test_member_is_told_if_the_ass_renderer_cannot_be_loaded`.
- **Cost:** Two health checks a second while a request to a fleet is held.

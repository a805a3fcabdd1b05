# V20: Signing out leaves other tabs signed in

- **Found by:** a tester in a browser (a model)
- **Symptom:** The next member opened films there as the previous one.
- **Cause:** A tab read the stored token only when it loaded.
- **Fix:** A tab signs out when the stored token is removed or names another member, also when it returns from the browser's
  page cache. It does not adopt the new token, because its open film would then overwrite the new member's position.
- **Test:** `test_sign_out_and_another_members_sign_in_reach_every_tab` in `tests/system/browser/test_player_page.py`.
- **Cost:** None.

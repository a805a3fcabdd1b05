# V100: New plain links bypass admission

This describes release 0.3.0. [Admitting links as new viewers](../link-admission.md) has the fix.

- **Found by:** the core tester (a model)
- **Symptom:** On a swarm of 2.3 times the bitrate, three new links passed a viewer who had been refused before them, and the viewer
  who was playing stalled for 70 s of 126.
- **Cause:** A link opens as `paused`, because nobody waits for it yet, and any state but `waiting` made a viewing established.
- **Fix:** None. Only a link that no player has used does not count as established.
- **Failed attempt:** A link was admitted as a new viewer until it had played. Its player cannot wait: FFmpeg and mpv skip a segment
  after 64 s of redirects (V104). Lost film is worse than a stall, so that was undone.
- **Test:** `test_new_plain_link_waits_for_capacity` in `tests/system/test_link_admission.py`, an expected failure.

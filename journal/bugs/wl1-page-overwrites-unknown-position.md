# WL1: the page replaces a position that it could not read

- **Found by** a tester (a model).
- **Symptom:** With two of three hosts down, a film at 2:33 started at 0:00 without a notice, and 0:06 was stored.
- **Cause:** Nothing in the page read `is_progress_known`. A `.strm` file for Kodi or VLC had position 0 in the same state.
- **Fix:** The page says that the position is unknown, asks again each second, and plays only when it has it or the member chooses
  to replace it. Such a `.strm` file gets `no_quorum`.
- **Test:** `browser/test_positions.py`: `waitForUnknownPosition`, `replaceUnknownPosition`.
- **Cost:** Kodi and VLC cannot start a film from the tree while the member's record has no quorum.

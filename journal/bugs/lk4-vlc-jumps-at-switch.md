# LK4: VLC jumps in the film at a switch

- **Found by:** the links tester (a model)
- **Symptom:** 8 to 9 s had no picture after a switch from `360p/0` to `source/interval-1`. Chromium's own player jumped by 5 s and more in the same way.
- **Cause:** Both switch by entry number, and the entries of `source` are keyframe intervals.
- **Fix:** As for [LK1](lk1-vlc-garbage-after-switch.md), for both players.
- **Test:** That of LK1.
- **Cost:** That of LK1, for both players.

# RP10: the first cues of SubRip are dropped if their timing lines are irregular

- **Found by** the tester who reviewed the playback fixes (a model).
- **Symptom:** Cues with two spaces around the arrow were lost if a regular cue followed within 4 KiB.
- **Cause:** The fix of TC9 removed all text before the first match of a pattern that was stricter than libavformat's parser.
- **Fix:** The pattern takes the spaces and signs that the parser's `sscanf` takes, and the first arrow is rewritten for the stricter probe.
- **Test:** `SubtitlesTest.AnIrregularFirstTimingLineLosesNoCue`.
- **Cost:** None.

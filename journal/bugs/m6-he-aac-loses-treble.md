# HE-AAC lost its treble at segments' starts

- **Found by:** the media tester (a model).
- **Symptom:** The upper half of the spectrum was missing up to the next SBR header.
- **Cause:** AAC had a warm-up of 15 ms, but SBR headers come only in some frames.
- **Fix:** AAC that signals SBR, or has a core rate of at most 24 kHz, gets a warm-up of 1.1 s.
- **Test:** `DecoderStateTest.HighEfficiencyAacKeepsItsTrebleInEverySegment`.
- **Cost:** A seek in such a film reads 1.1 s more of the source. Headers that are further apart are not covered.

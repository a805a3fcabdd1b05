# KN56: `source` overstates its bit rate beside Vorbis and 24-bit ALAC

- **Found by** the media trial (a model).
- **Symptom:** Until the scan, the mean was 19% and 82% too high in a test film whose sound begins with silence.
- **Cause:** The sound was rated only at its start. Vorbis did not count as variable, and the raw low bits of ALAC made its silence look loud.
- **Fix:** Both are now sampled at six positions if their loud rate could matter. The trial's error beside TTA did not repeat with 16 or 24 bits, and stays open.
- **Test:** `SourceBitRateTest.AudioWithAVariableRateOrLongFramesIsSampledAfterItsSilentStart`.
- **Cost:** Indexing reads up to 6 MiB more of such a film.

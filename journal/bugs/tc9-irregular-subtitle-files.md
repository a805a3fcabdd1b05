# TC9: small irregularities lose a whole subtitle file

- **Found by** the clients tester (a model).
- **Symptom:** SubRip with text before its first cue, two byte order marks or unmarked UTF-16 failed with `source_damaged`. MicroDVD at `23,976` ran 4% late.
- **Cause:** libavformat's probes expect an exact first line, and it reads a rate up to its comma.
- **Fix:** The file's start is normalized before libavformat reads it. A false UTF-8 mark no longer decides the encoding.
- **Test:** `subtitles_test.cpp`.
- **Cost:** One more copy of the file when it is parsed.

# Short Cyrillic cues became Greek or Arabic

- **Found by:** the media tester (a model).
- **Symptom:** Cues of a Russian track in Windows-1251 had the wrong script.
- **Cause:** The language overruled the detector only when that guessed a Latin encoding.
- **Fix:** Below 32 bytes outside ASCII, the code page of a language with a non-Latin alphabet decides.
- **Test:** `InputConversionTest.TheLanguageDecidesTheScriptOfAShortCue`.
- **Cost:** Such a short cue in KOI8-R is read as Windows-1251.

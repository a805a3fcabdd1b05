# M100: English subtitles in Windows-1252 are decoded as Shift_JIS

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** In a file without a language, each curly apostrophe and the next letter became a kanji.
- **Cause:** Those are usual kanji, and the fix of [M90](m90-extension-character-garbles-subtitles.md) rated only their share.
- **Fix:** Over a third of the decoded characters outside ASCII must also follow another one. That left an older error, the detector's
  choice of Mac Central European. So a text without a language is Windows-1252 if nine in ten such bytes are its punctuation.
- **Test:** `ManyApostrophesAreNoDoubleByteCharacters` in `tests/unit/libav/text_encoding_test.cpp`.
- **Cost:** None.

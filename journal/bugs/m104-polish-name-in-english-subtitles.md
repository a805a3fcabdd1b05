# M104: a Polish name in English subtitles loses a letter

- **Found by** a tester of the fixes (a model), as a regression of M100.
- **Symptom:** Untagged English text in Windows-1250 with curly quotation marks showed "Bo¿ena".
- **Cause:** The quotation marks choose Windows-1252.
- **Fix:** See [the journal](../subtitle-encodings.md). The tester
  also saw wrong encodings, before and after these fixes, for short or repetitive Korean, Japanese, Slovenian, Russian
  and Turkish text. Those were not investigated.
- **Test:** `TextEncodingTest.EnglishWithCurlyQuotesKeepsAPolishName`.

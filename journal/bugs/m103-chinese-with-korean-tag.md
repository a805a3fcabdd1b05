# M103: Chinese subtitles with a Korean tag are garbled

- **Found by** a tester of the fixes (a model), as a regression of M90.
- **Symptom:** GBK text in `Film.chs&kor.srt` was decoded as Windows-949.
- **Cause:** The tag excluded the detected encoding from the comparison.
- **Fix:** The detected encoding always takes part.
- **Test:** `TextEncodingTest.ChineseOverridesAKoreanTag`.
- **Cost:** None.

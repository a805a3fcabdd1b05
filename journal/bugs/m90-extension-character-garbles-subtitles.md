# M90: One character of a vendor's extension garbles a Korean, Japanese or Cantonese subtitle file

- **Found by:** the media tester (a model)
- **Symptom:** A file in CP949, CP932 or Big5-HKSCS with such a character in its first cue was served as Windows-1252.
- **Cause:** uchardet rejects an encoding at the first character that its base standard lacks. No rule used these languages for a long text.
- **Fix:** If it detects nothing, GB18030 or a Latin encoding, each double-byte code page is rated by its share of usual characters: over 60%
  decides for the track's language, and over 85% without one. The same rating chooses between Big5 and Big5-HKSCS.
- **Test:** `ACharacterOfAVendorExtensionKeepsADoubleByteEncoding` in `tests/unit/libav/text_encoding_test.cpp`.
- **Cost:** Such a file is converted up to five more times.

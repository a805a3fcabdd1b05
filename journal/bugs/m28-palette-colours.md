# Video with a palette had wrong colours

- **Found by:** the media tester (a model).
- **Symptom:** The mean error was 9 of 255.
- **Cause:** The scaler converts a palette with BT.601, whatever the output matrix.
- **Fix:** A palette is expanded to RGB first.
- **Test:** `InputConversionTest.APaletteGivesTheSameColorsAsRgb`.
- **Cost:** Nothing.

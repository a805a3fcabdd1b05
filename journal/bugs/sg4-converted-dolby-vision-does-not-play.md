# SG4: a converted Dolby Vision film does not play

- **Found by** the segments tester (a model).
- **Symptom:** H.264 that FFmpeg had made from profile 5 had neither `source` nor a transcode.
- **Cause:** FFmpeg 5 copies the configuration record, which indexing trusted.
- **Fix:** The record is voided unless its profile fits the codec and one of the first 8 frames has an RPU.
- **Test:** `HdrFilmTest.ARecordThatAConversionHasKeptIsIgnored`.
- **Cost:** Indexing reads up to 8 frames of such a film.

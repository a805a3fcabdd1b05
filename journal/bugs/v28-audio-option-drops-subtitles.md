# V28: Choosing only an audio track turns forced subtitles off

- **Found by:** the player tester (a model), by reading
- **Symptom:** `tracks: {audioTrack}` selected no subtitles.
- **Cause:** A missing `subtitleTrack` counted as "none".
- **Fix:** Only a key that is present does.
- **Test:** "a preferred audio track gets its forced subtitles, unless subtitles are turned off" in
  `web/tests/unit/subtitles.test.js`.
- **Cost:** A site that omitted the key to mean "none" must pass `undefined`.

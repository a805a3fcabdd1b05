# TR1: a preparation throttles the audio of `source`

- **Found by** a tester (a model).
- **Symptom:** A member played a kept film's `source` just behind a slow preparation, also the idle one. Each audio segment waited
  5 to 11 s for the job of all renditions.
- **Cause:** That of [HS1](hs1-refused-transcode-blocks-source-audio.md), with a run that is admitted.
- **Fix:** The same. In the tester's case the longest wait for audio is now 0.45 s, without a stall.
- **Test:** That of HS1.
- **Cost:** None.

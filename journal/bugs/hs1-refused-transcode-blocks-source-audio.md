# HS1: a refused transcode blocks another viewer's audio

- **Found by** a tester (a model).
- **Symptom:** While one member was refused 720p of a kept film, another who played `source` at that position got `over_capacity`
  for the audio without end. A `prepare` that found no idle core did the same.
- **Cause:** The owner left an unsaved audio segment to any run that approached it, and passed on that run's refusal.
- **Fix:** Where a viewer of a kept film's `source` is, a polled audio segment gets its own job, whatever run approaches it. That
  also ends the wait behind an admitted but slow transcode, which skipping only refused runs would not.
- **Test:** `source_rendition_test.cpp`: `AudioOfAKeptFilmDoesNotWaitForAnotherViewersRefusedTranscode`.
- **Cost:** Where `source` and a transcode are watched at one position, an audio segment can be made twice. The tester's three
  cases get the audio after 0.2 s.

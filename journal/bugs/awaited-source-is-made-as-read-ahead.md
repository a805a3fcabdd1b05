# An owner makes an awaited segment of a kept film as read-ahead

- **Found by** a review of the design, by a model.
- **Symptom:** Once the holders had refused a request for `source`, a viewer's seek queued at the owner behind other viewers' read-ahead.
- **Cause:** Every polled segment had `Urgency::playback`.
- **Fix:** A segment at which a playhead waits has `Urgency::waiting`, also if the statement follows the poll.
- **Test:** `AwaitedSegmentOfAKeptFilmOvertakesPolledReadAhead` in `source_rendition_test.cpp`.

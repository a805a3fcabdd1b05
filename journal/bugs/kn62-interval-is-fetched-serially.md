# A link's keyframe interval is fetched segment by segment, and twice

- **Found by** a review of the design, by a model, as a possible cause of KN61 and KN62.
- **Symptom:** With 100 ms to the segments' host, an interval of six segments took six round trips before its header. Without room in the edge's cache, its body took six more.
- **Cause:** `measure_range()` awaited each segment in turn and kept only its size.
- **Fix:** Two to eight segments, of about 8 MiB together, are fetched at once. They are still steered in order, so the link's policy sees the same requests.
  A host retains up to 96 MiB of them until they are written, within `http.max_unsent_response_bytes`. Only the rest is fetched again.
- **Test:** `tests/unit/edge/link_interval_test.cpp`. The whole response takes one round trip.
- **Cost:** A slow reader holds its interval instead of one segment. A segment that was missing when it was fetched ahead is looked up again.

This does not shorten hls.js's start on a home connection (KN61), as the review had supposed. That is [the transfer of the interval](../adaptive-links.md#where-hlsjss-start-goes), which nginx needs too.

# V4: WebKitGTK shows a grey picture after seeks

- **Found by:** the player tester (a model)
- **Symptom:** 10 of 12 seeks at 20 Mbit/s were grey until the next segment.
- **Cause:** WebKitGTK corrupts a segment that is appended in parts. The defect inside WebKit was not located.
- **Fix:** In WebKit, which is recognised by its user agent, each segment is appended whole in one call.
- **Test:** `test_webkit_shows_the_right_picture_after_seeks_on_a_limited_link` in `tests/system/browser/test_embedding.py`.
- **Cost:** In WebKit, Safari included, a picture waits for its whole segment. That was not measured.

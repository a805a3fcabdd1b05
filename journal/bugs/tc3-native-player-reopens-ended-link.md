# TC3: the native player reopens an ended link

- **Found by** the clients' tester (a model).
- **Symptom:** Without MediaSource, the page played on after its link was revoked or displaced, and then displaced the
  newer stream.
- **Cause:** Every media error led to a new link.
- **Fix:** After an error, the engine asks the link's host for its status, and stops if the link has been ended.
- **Test:** `test_access_pages.py`: `test_native_playback_stops_when_its_link_is_revoked`.
- **Cost:** One request, during the delay before a retry. A hung host lengthens that delay to 2 s.

# LK8: nginx ends VLC's film in a stall

- **Found by:** the links tester (a model)
- **Symptom:** VLC ended the film's own file at 8 of 240 s when the swarm stalled for 30 s.
- **Cause:** nginx cut the silent body, and VLC repeats a request only once.
- **Fix:** After a hold, the host makes nginx repeat the request without a timeout; see [holds and timeouts](../link-timeouts.md).
- **Test:** `test_file_request_of_vlc_outlasts_a_stalled_swarm` in `tests/system/test_links_behind_nginx.py`.
- **Cost:** That response does not notice a later hang of its host.

# LK14: A crash behind nginx loses the rest of an interval

- **Found by:** the links tester (a model)
- **Symptom:** mpv lost 6.4 s, against 0.4 s without nginx.
- **Cause:** Only the crashed host knew the unsent rest.
- **Fix:** The sender copies it to the link's home and its successor. A host asks them if the previous response was incomplete, and prefers the sender's own answer.
- **Test:** `test_another_host_sends_the_rest_of_an_interval_after_a_crash` in `tests/system/test_link_hosts.py`.
- **Cost:** Two small calls, which nobody waits for, for each segment of `source` that libavformat reads.

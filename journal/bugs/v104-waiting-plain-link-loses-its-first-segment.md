# V104: A plain link that waits for admission loses its first segment

- **Found by:** a tester of the fixes (a model)
- **Symptom:** On a swarm of 2.3 times the bitrate, the only viewer's second link showed a picture after 63 s. Beside a viewer who
  played on, FFmpeg lost the link's first 2 s of video and exited with 0.
- **Cause:** The attempt at V100 made a link wait as a new viewer, also behind an abandoned link. After 64 s of redirects,
  libavformat skips the segment. In 0.3.0, only a link that was first used after its viewing had expired waited so.
- **Fix:** A plain link is established from its first request.
- **Test:** `test_second_plain_link_of_a_sole_viewer_is_admitted` and
  `test_plain_link_whose_viewing_ended_before_its_first_request_is_admitted` in `tests/system/test_link_admission.py`.
- **Cost:** V100 is open again, and now includes links that are first used late. A link still waits beyond the limits for established
  viewers, where its player can skip a segment in the same way.

# V77: FFmpeg ends the film's own file after a restart or a long pause

- **Found by:** a tester (a model), as a lead
- **Symptom:** After a graceful restart of the link's host, or a pause beyond `http.idle_timeout_s`, FFmpeg exited with 0 and
  under 30 of 2,400 frames. After a shorter pause, or with `-reconnect 1`, it had all.
- **Cause:** The host reset the response in both cases, and by default libavformat does not request the rest.
- **Fix:** A response to `Lavf/` is unresumable like a plain link's (V6, V37), so it waits a day for its player. A stopping host
  stores its socket and its unsent range, instead of the rest of the film. The next process checks the link and reads that range,
  without a second admission. A response that is waiting for the swarm is stored too.
- **Rejected:** Doing so for every client. mpv and VLC ask again, and would take stored descriptors from those that cannot.
- **Still open:** A crash, a restart without systemd, and 60 s without bytes from the swarm end the response as before.
- **Test:** `tests/system/test_original_link_interruptions.py`, with a stand-in for systemd. The crash is an expected failure.
- **Cost:** A paused FFmpeg holds a connection and up to 2 MiB for a day instead of 75 s.

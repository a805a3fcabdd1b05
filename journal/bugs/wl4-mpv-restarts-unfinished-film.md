# WL4: mpv restarts an unfinished film

- **Found by** a tester (a model).
- **Symptom:** mpv opened a device's `Continue watching/`, played from 0:00, and 3:20 became 0:13.
- **Cause:** mpv ignores the options with which a link file tells Kodi and VLC the position.
- **Fix:** In that directory mpv gets a plain link with `start_ms`. Elsewhere it starts at 0, since it cannot rewind before a
  link's position.
- **Test:** `test_devices.py`: `test_mpv_continues_a_film_at_its_position`.
- **Cost:** There mpv plays `source` or a transcode, not the film's own file.

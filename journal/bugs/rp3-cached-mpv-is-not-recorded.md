# RP3: mpv that plays from its cache is not recorded

- **Found by** a tester (a model) of [event timestamps](../event-timestamps.md).
- **Symptom:** The member started mpv, which read the rest of the film at once, and then paused the browser. The browser's
  position stayed, however long mpv played. Event timestamps introduced this; it was never released.
- **Cause:** Everything after mpv's last read had that read's date.
- **Fix:** While mpv is connected, the date follows the clock for 60 s after its last read. Without that bound, a paused mpv,
  which looks the same, would override other devices for hours.
- **Test:** `test_devices.py`: `test_mpv_that_plays_from_its_cache_overrides_the_device_that_it_replaces`.
- **Cost:** Within those 60 s a paused mpv overrides another device. After them, another device's action hides the rest of mpv's
  playback.

# RP2: a page that reconnects replaces a later position

- **Found by** a tester (a model) of [event timestamps](../event-timestamps.md).
- **Symptom:** A laptop was paused while offline at 12 s, and reconnected after the member had reached 100 s elsewhere. 12 s was
  stored. The fix of [WL3](wl3-pause-while-offline-is-lost.md) introduced this; it was never released.
- **Cause:** The undelivered pause was dated at its arrival.
- **Fix:** Its statement has `paused_for_s`, by which the host dates it back. An age needs no right clock in the browser.
- **Test:** `browser/test_positions.py`: `reconnectAfterLaterPosition`; `position_date_test.cpp`:
  `APauseThatArrivesLateIsDatedByItsAge`.
- **Cost:** None.

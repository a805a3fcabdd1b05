# WL3: a pause during an outage is not stored

- **Found by** a tester (a model).
- **Symptom:** The network was cut for 22 s while the buffer played on. After a pause at 86.8 s and a reconnection, 65 s stayed
  stored.
- **Cause:** The library replaces a viewing whose hosts do not answer, and the position at which a viewing opens is not recorded.
  Dating [by events](../event-timestamps.md) alone did not fix it, as had been assumed.
- **Fix:** If the replaced viewing's pause was not delivered, and the last acknowledgement is under 5 minutes old, the library
  states a seek to it. Recording every reopened position would let a laptop that wakes up replace a later one.
- **Test:** `browser/test_positions.py`: `pauseWhileOffline`.
- **Cost:** None.

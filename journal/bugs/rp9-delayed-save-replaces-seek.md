# RP9: a delayed save replaces the same viewing's later seek

- **Found by** a tester (a model) of [event timestamps](../event-timestamps.md).
- **Symptom:** With one clock 30 s ahead, a heartbeat at a right host and a seek to 400 s at the other left 106 s stored.
- **Cause:** The first host saved its position up to 4 s later, and that write was raised above the one from the future.
- **Fix:** A host discards an unsaved position once its replica has a later event.
- **Test:** `position_date_test.cpp`: `AnUnsavedHeartbeatDoesNotReplaceASeekAtAHostWhoseClockIsAhead`.
- **Cost:** None.

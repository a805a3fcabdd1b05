# RP1: a rolling restart gives a pause a new date

- **Found by** a tester (a model) of [event timestamps](../event-timestamps.md).
- **Symptom:** A tab stayed paused at 102 s, the member went on to 400 s, and the hosts were restarted in turn. All then had 102
  s. The first form of event timestamps introduced this; it was never released.
- **Cause:** A heartbeat carried the present time, and the earliest date travelled only in replies. Each restarted replica
  therefore stored a late one.
- **Fix:** A heartbeat carries the date that its sender has for the pause.
- **Test:** `position_date_test.cpp`: `RestartedReplicasKeepTheDateOfAPause`.
- **Cost:** None.

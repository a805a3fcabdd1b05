# ST8: waits that do not end raise no alert

- **Found by** a tester (a model).
- **Symptom:** Five viewers waited for 50 s in a choked swarm, and no alert was pending.
- **Cause:** The histogram observes a wait when it ends.
- **Fix:** `PlayheadSeekStorm` also reads the new gauge `playhead_longest_wait_seconds`.
- **Test:** `test_each_alert_fires_on_its_failure_and_none_on_a_healthy_fleet`.
- **Cost:** An owner visits its playheads once a second.

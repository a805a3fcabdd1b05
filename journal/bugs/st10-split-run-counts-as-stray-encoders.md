# ST10: a split run fires `PlayheadStrayEncoders`

- **Found by** a tester (a model).
- **Symptom:** One viewer's run on three hosts fired the alert.
- **Cause:** Each host counts its part as an active run.
- **Fix:** The rule subtracts the new gauge `playhead_planned_run_parts`.
- **Test:** `test_each_alert_fires_on_its_failure_and_none_on_a_healthy_fleet`.
- **Cost:** None.

# H91: `prepare --cancel` just after a finished `prepare` unpins nothing

- **Found by** the operations tester (a model).
- **Symptom:** The command exited with 0 and left `prepared_renditions` as it was, also in 0.3.0.
- **Cause:** The finished preparation stays in the record until the runner's next pass, so it was cancelled as a running
  one.
- **Fix:** The command and the API count a preparation that has all its segments as finished.
- **Test:** `test_cancellation_just_after_a_finished_preparation_unpins_it`.
- **Cost:** One more count of the saved segments in that command.

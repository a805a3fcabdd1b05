# V26: destroy() closes only at the active host

- **Found by:** the player tester (a model), by reading
- **Symptom:** With that host down, the viewing steered until it expired.
- **Cause:** The close had one attempt.
- **Fix:** After a network error it goes to the viewing's next host.
- **Test:** "a viewing is closed at the next host if the active one is down" in `web/tests/unit/viewing.test.js`.
- **Cost:** None.

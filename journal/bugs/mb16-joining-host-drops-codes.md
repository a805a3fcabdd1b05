# MB16: a joining host drops pairing codes

- **Found by** the members' tester (a model).
- **Symptom:** A code got 404 after hosts had joined.
- **Cause:** Calls went to the new first host, which had no codes.
- **Fix:** It asks the next 31 hosts for an unknown code, and forwards the call. Wrong codes still count at the first
  host.
- **Test:** `devices_test.cpp`: `ACodeOutlastsTheJoiningOfHosts`.
- **Cost:** Up to 31 small calls for an unknown code.

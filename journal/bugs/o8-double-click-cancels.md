# O8: A double click on Prepare cancels it

- **Found by:** a tester in a browser (a model)
- **Symptom:** The preparation ended silently.
- **Cause:** Cancel replaced the button between the clicks.
- **Fix:** The second click of a double click does nothing, and Cancel asks first.
- **Test:** `doubleClickPrepare` in `web/tests/browser/scenarios/operator_actions.js`.
- **Cost:** None.

# O9: The outcome of End link vanishes with its row

- **Found by:** a tester in a browser (a model)
- **Symptom:** Without etcd, "Repeat it later" showed for 2 s.
- **Cause:** The message belonged to the row of the ended link.
- **Fix:** It belongs to the view, and says that the hosts store the revocation themselves.
- **Test:** `manageAccessDuringFailures` in `web/tests/browser/scenarios/operator_actions.js`.
- **Cost:** None.

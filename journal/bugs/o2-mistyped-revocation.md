# O2: Revoking a mistyped name reports success

- **Found by:** a tester in a browser (a model)
- **Symptom:** Revoking "Bob" left bob his access.
- **Cause:** The fleet has no list of members.
- **Fix:** The page says so if no viewing or earlier revocation has that name, and names a watching member whose name differs
  only in case or accents.
- **Test:** `revokeMistypedName` in `web/tests/browser/scenarios/operator_actions.js`.
- **Cost:** Two more requests. A correct name of a member who is not watching gets the notice too.

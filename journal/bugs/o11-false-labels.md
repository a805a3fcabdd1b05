# O11: False labels on the operator page

- **Found by:** a tester in a browser (a model)
- **Symptom:** A readmitted member was "Revoked", hosts owned "0 films", and a removed film kept its buttons.
- **Cause:** The labels named other facts than they showed, and the panel kept its last record.
- **Fix:** They read "Old tokens" and "active films", and a removed film has no controls. Still open: a film without peers
  reads "Fetching" for over a minute.
- **Test:** `showRemovedFilm` in `web/tests/browser/scenarios/operator_actions.js`.
- **Cost:** None.

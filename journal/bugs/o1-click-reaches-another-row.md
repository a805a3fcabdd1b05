# O1: A click reaches another row

- **Found by:** a tester in a browser (a model)
- **Symptom:** A click ended another member's link after the list had moved.
- **Cause:** Lists reorder as they refresh, and the buttons acted at once.
- **Fix:** A click is ignored, with a notice, if its row came under a resting mouse. The actions of a row ask first and name
  their target, which also covers taps. Freezing the lists under the pointer was rejected, because it shows old data.
- **Test:** `clickAfterRowsMove` in `web/tests/browser/scenarios/operator_actions.js`.
- **Cost:** One confirmation for each action.

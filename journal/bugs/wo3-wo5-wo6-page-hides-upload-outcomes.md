# WO3, WO5, WO6: the operator page hides what becomes of an upload

- **Found by** a tester, which is a model.
- **Symptom:** It did not name a subtitle file that it left out, forgot an upload after a change of view, and was silent while it
  retried.
- **Cause:** Only the command compared the other files. The state belonged to the form, and retries had no listener.
- **Fix:** The host names the omitted files. The state is the page's, and has the error that is being retried. A listed film is
  called not complete instead of not added.
- **Test:** `tests/system/browser/test_operator_uploads.py`.
- **Cost:** None.

# BK2: a failed `add` removes a film that another has confirmed

- **Found by** a tester, which is a model.
- **Symptom:** A suspended `add` resumed after its file had moved, and removed the film that a second `add` had completed.
- **Cause:** Its clean-up was an operator's `DELETE`.
- **Fix:** `DELETE /v1/films/{id}/upload` removes a film only while it has never been kept, in the catalogue's transaction. The
  operator page uses it too.
- **Test:** `test_a_failed_add_leaves_a_film_that_another_has_confirmed` in `tests/system/test_import_faults.py`.
- **Cost:** A host of 0.4.0 lacks the call, so the unfinished film stays listed there.

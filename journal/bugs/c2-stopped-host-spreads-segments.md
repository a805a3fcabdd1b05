# C2: stopped host spreads segments

- **Found by** the storage tester (a model).
- **Symptom:** A host that missed a removal spread the old episode's segments.
- **Cause:** Only a visible removal deleted segments.
- **Fix:** The source tag of C1. A host also resets its state when an id changes its source.
- **Test:** `tests/system/test_film_identity.py`.
- **Cost:** As C1.

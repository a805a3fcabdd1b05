# WP3: a cancelled drag seeks at the next tap

- **Found by** a tester (a model).
- **Symptom:** After a drag on the seek bar ended with `touchcancel`, the time stayed at the thumb, and the next tap anywhere sought there.
- **Cause:** Only `pointerup`, `touchend` and `change` ended a drag.
- **Fix:** `touchcancel` discards the drag.
- **Test:** `browser/test_page_details.py`: `cancelDrag`.
- **Cost:** None.

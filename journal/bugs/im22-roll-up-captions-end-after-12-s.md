# IM22: roll-up captions end after 12 s

- **Found by** the import tester (a model).
- **Symptom:** Captions whose mode command was sent once ended 12 s after it.
- **Cause:** A segment decodes the 12 s before it, and dropped everything before a mode command.
- **Fix:** Without one, a carriage return implies roll-up with 3 rows, and an end of caption implies pop-on.
- **Test:** `CaptionsTest.CaptionsWhoseModeIsSelectedOnceContinue`.
- **Cost:** A film that selects 2 or 4 rows only once shows 3 after 12 s.

# Defects are swallowed

- **Found by** a model that reviewed the design.
- **Symptom:** None was visible: neither `playhead_defects_total` nor a debug build noticed them.
- **Cause:** A future that nobody read dropped its exception, and several handlers logged every exception at the level debug.
- **Fix:** A future reports an unread defect when it is destroyed, and those handlers call `report_routine_failure`.
- **Test:** `DefectOfADroppedTaskIsReported` in `tests/unit/core/event_loop_test.cpp`.
- **Cost:** None.

# MB6: a paused seek at another host is not recorded

- **Found by** a tester (a model).
- **Symptom:** A paused viewing's statements went to another host. Its seek to 400 s and its close left 102 s stored. A second
  tester found the same (HS4).
- **Cause:** A host followed a viewing only from a `playing` statement that was attached to it.
- **Fix:** Whether the viewing has played is part of its register, and any host that accepts a statement records it.
- **Test:** `position_date_test.cpp`: `APausedSeekIsRecordedByAHostThatNeverSawThePlayback`,
  `AReopenedViewingRecordsItsSeeksButNotItsStart`.
- **Cost:** None.

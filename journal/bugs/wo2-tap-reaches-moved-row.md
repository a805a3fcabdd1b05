# WO2: a tap acts on the row that has taken another's index

- **Found by** a tester (a model).
- **Symptom:** With touch, Undelete restored another film than the one aimed at, and Purge could destroy another of the same
  title.
- **Cause:** The guard against moving rows followed the resting mouse, and a finger has no hover. The question named only the
  title.
- **Fix:** A touch is ignored, with a notice, within a second after its row has taken another's index. The question also gives the
  size and the time of the removal.
- **Test:** `browser/test_operator_aim.py`: `tapAfterRowsMove`.
- **Cost:** After an action removes a row, the next tap in that list must wait a second.

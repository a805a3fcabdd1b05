# C84: an export of 0.3.0 undoes a later removal (open)

- **Found by** the tester of the catalogue's fixes (a model).
- **Symptom:** A film was removed after the upgrade, and etcd lost its data. An empty host restored an export of 0.3.0, and the film
  stayed when the host with the removal started.
- **Cause:** That export has neither versions nor origins, so the restored film counts as a new addition.
- **Fix:** None tried. Nothing shows that the removal is of this addition, and a wrong removal deletes a kept film (C64).
- **Test:** `SecondOriginTest.ExportOfAnEarlierReleaseDoesNotUndoAStoppedHostsRemoval`, an expected failure.

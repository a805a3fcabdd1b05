# C83: a host that was stopped during the upgrade undoes a restored removal (open)

- **Found by** the tester of the catalogue's fixes (a model), as a regression of C64.
- **Symptom:** An upgraded host stopped, 0.3.0 changed a film, and the new release removed it. etcd lost its data and got the removal
  back from an export or a disk. When the host started, the film returned everywhere.
- **Cause:** Each write of 0.3.0 begins another origin, so the removal has not observed the stopped host's.
- **Fix:** None. The entries equal those of a removal from another fleet of 0.3.0, which deleted a kept film before C64. That was worse.
- **Test:** `SecondOriginTest.RestoredRemovalAppliesToAHostThatMissedAWriteOfAnEarlierRelease`, an expected failure.

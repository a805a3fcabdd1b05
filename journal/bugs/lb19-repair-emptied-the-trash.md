# LB19, KN11, D22: what the trash gives way to

- **Found by** testers, which are models, on 0.4.0.
- **Symptom:** a rolling restart destroyed removed films; a retirement left them behind; and a lowered quota did not shrink the trash.
- **Cause:** any reservation could reclaim the trash, also for a repair that was undone seconds later, and nothing else could.
- **Fix:** only a film that has not been kept yet may, and a start with a lower `store.quota_bytes`. The trash moves off a retiring host. A reclaim that fails now also fails the following chunks; they used to be written beyond the limit.
- **Tests:** `TrashTest.RepairDoesNotTakeTheSpaceOfTheTrash`, `TrashTest.OldestTrashGivesWayToALoweredQuotaButNotToAnotherProgram`, `RetirementTest.MovedTrashKeepsItsExpiryAndItsTorrent`.
- **Cost:** in a full fleet, a film stays `degraded` until the trash expires or is purged.

# LB1: an undeleted film expired in a partition

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** both holders of a removed film were cut off together. `undelete` was confirmed on the other side, and both copies were purged as `expired`.
- **Cause:** the expiry relied on `fetch_film()`, for which an equally stale peer stands in for etcd. A copy that gave way to a new film read nothing at all.
- **Fix:** `Catalogue::refresh_entry()` reads etcd and nothing else. `ManifestKeeper::purge_trash()` is the only way out of the trash short of a purge command, and deletes only within 5 s of the start of that read.
- **Tests:** `TrashTest.CopyExpiresOnlyAfterItsHolderHasRefreshedTheEntry`, `TrashTest.TrashGivesWayOnlyAfterItsHolderHasRefreshedTheEntry`, and the histories' action `undelete_in_partition`.
- **Cost:** one read of etcd for each reclaimed copy. While etcd is down, a download that needs the trash's space waits.

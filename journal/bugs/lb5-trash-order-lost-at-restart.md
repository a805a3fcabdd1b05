# LB5: a restart lost the order of the trash

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** after a restart, the newer of two removed films gave way.
- **Cause:** the order came from the running time in the trash, which is saved hourly.
- **Fix:** the order is that of the removals in the entry, and for a release that of `withdrawn_at` in the manifest. Expiry still counts running time.
- **Tests:** `TrashTest.OldestTrashGivesWayAlsoAfterARestart`.
- **Cost:** one more member in the manifest.

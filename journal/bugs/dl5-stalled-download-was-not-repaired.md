# DL5: a stalled download was not repaired

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** an hour after its swarm had died, a part was lost with two disks that were replaced a minute apart.
- **Cause:** the check only cancelled the reservations.
- **Fix:** it also reserves what the copies of the stored part lack. Such a reservation does not count as space for the whole film.
- **Tests:** `RetirementTest.PartOfAStalledDownloadIsRepairedWithoutSpaceForTheRest`.
- **Cost:** none.

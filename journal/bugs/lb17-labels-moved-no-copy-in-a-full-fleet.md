# LB17: labels moved no copy in a nearly full fleet

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** up to 8 of 24 films stayed in one site.
- **Cause:** a film with all its copies moved only onto ample room.
- **Fix:** a nearly full host is a candidate after all others, so it is chosen only if it adds a site or a rack.
- **Tests:** `SiteLibraryTest.LabellingANearlyFullFleetSpreadsEveryFilm`.
- **Cost:** none.

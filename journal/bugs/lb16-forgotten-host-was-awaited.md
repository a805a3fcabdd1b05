# LB16: a forgotten host of a silent site was awaited

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** its copies were not replaced.
- **Cause:** the next held host of the site took its rank, and was awaited for a film that it never had.
- **Fix:** a forgotten host keeps its rank, without being awaited, while its site is silent.
- **Tests:** `SiteLibraryTest.OnlyTheCopiesOfAForgottenHostOfASilentSiteAreReplaced`.
- **Cost:** none. The rank is not saved, so an owner that restarts before the repair awaits the copy again.

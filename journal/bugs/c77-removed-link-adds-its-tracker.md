# C77: a pack that is added again regains a removed tracker

- **Found by** the operations tester (a model).
- **Symptom:** The owner was paused during `remove --all-episodes` and an `add` with another tracker. At least 55 of 60 films then
  had the removed one.
- **Cause:** The first request was compared with the removal only for an episode that was absent.
- **Fix:** C67's comparison applies to every episode.
- **Test:** `EntryOrderTest.RemovedRequestAddsNoTrackerToAnEpisodeThatWasAddedAgain`.
- **Cost:** See C67.

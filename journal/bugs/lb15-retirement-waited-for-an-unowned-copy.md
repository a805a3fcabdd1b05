# LB15, DL6, TO6: a retirement waited for a copy that no owner replicates

- **Found by** testers, which are models, on 0.4.0.
- **Symptom:** "to copy: 1 films" without end, for a film that is not kept, a stalled download or a failed upload.
- **Cause:** the retirement only waited for owners.
- **Fix:** the retiring host offers such a copy to other hosts itself; see [the handover](../retirement-handover.md).
- **Tests:** `RetirementTest.PinnedCopyOfAFilmThatIsNotKeptMoves`, `PartOfAStalledDownloadMoves`, `PinnedCopyOfAnUnlistedFilmMoves`.
- **Cost:** none.

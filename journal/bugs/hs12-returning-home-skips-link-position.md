# HS12: a returning home moves a link's position to the end of its buffer

- **Found by** a tester (a model).
- **Symptom:** A link's home was cut off for 15 s. After its return the stored position was 88 s ahead of the player.
- **Cause:** Only a host that had never seen the link read the stored estimate. The returning home took the gap in the reads for a
  seek.
- **Fix:** After each seek the home reads the stored estimate, and continues it if that is later than its own last write. An
  absence so short that the successor stored nothing, under about 5 s, still looks like a seek.
- **Test:** `position_date_test.cpp`: `AReturningHomeContinuesItsSuccessorsEstimate`.
- **Cost:** One read of the member's record for each seek of a link, in the background. In the tester's case the estimate was 11 s
  behind the player afterwards.

# HS11: a probe moves a link's position to the end of its buffer

- **Found by** a tester (a model).
- **Symptom:** After one stray request, the stored position of a player that read 90 s ahead was 87 s ahead of it.
- **Cause:** The estimator discarded its state at the stray read, and took the continuation for a second seek.
- **Fix:** It keeps the state before a seek until the player has played 5 s, and returns to it if the reads go on there.
- **Test:** `position_date_test.cpp`: `AProbeDoesNotMakeALinksBufferItsPosition`.
- **Cost:** None.

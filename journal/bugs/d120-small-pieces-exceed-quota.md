# D120: small pieces exceed the quota

- **Found by** the core tester (a model).
- **Symptom:** Pieces of 16 KiB took 50 MB under a quota of 40 MB.
- **Cause:** D75's mistake, in the piece store: a piece counted as its length, but its header always takes another
  block.
- **Fix:** Pieces count in whole blocks, by the function that segments use.
- **Test:** `PieceStoreTest`: `UsedBytesFollowEvictionAndRemoval` and `CountsThePiecesOfUnopenedFilmsAfterARestart`,
  which expected the length and now expect the blocks.
- **Cost:** The same quota holds 20% fewer pieces of 16 KiB, and 0.4% fewer of 1 MiB.

# LM4: one seek storm saturates a link for good

- **Found by** a tester, which is a model.
- **Symptom:** 19 viewers who need 63% of a link seek at once, and still stall a minute later.
- **Cause:** Every request that took over 400 ms also went to the next holder, and a cancellation did not withdraw a queued reply.
  So each segment crossed the link twice. Fetches of saved segments and chunks had the same rule.
- **Fix:** All three use [`HedgingPolicy`](../hedging.md). A cancellation withdraws a queued request or reply, and a call outlasts its timeout while bytes arrive.
- **Test:** `BurstOfRequestsDoesNotSaturateTheLinkForGood` and `SilentHolderIsHedgedWithoutABudgetAndSuspected` in `tests/unit/jobs/unsaved_segments_test.cpp`;
  `CancellationWithdrawsAQueuedReply` and `ReplyThatKeepsArrivingOutlastsTheTimeoutOfItsCall` in `tests/unit/net/rpc/socket_rpc_test.cpp`.
- **Cost:** If a host keeps sending and is slow for over a tenth of the requests, the rest are not hedged.

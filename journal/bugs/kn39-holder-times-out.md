# KN39: a holder that is short of CPU times out instead of refusing

- **Found by** the simulator, and traced by a model that reviewed the design.
- **Symptom:** Requests for `source` timed out after 3 s at each holder, and a seek took 8.9 s.
- **Cause:** The backlog was limited by count, and timeouts kept it below that. A request also outlived its viewer, ran even if its cancellation had
  arrived with it, and took of the film's share of the link without being answered.
- **Fix:** A holder [refuses by the age of its queue](../hedging.md#a-holders-refusal). A disconnection or seek cancels the request at the holder, a cancelled request is not dispatched,
  and one that fails gets its share back.
- **Test:** `RemuxServiceTest` and `CancellationReachesTheHolderAndDoesNotDemoteIt` in `tests/unit/jobs/unsaved_segments_test.cpp`, `tests/unit/edge/fetch_withdrawal_test.cpp`,
  and `RequestThatArrivesWithItsCancellationIsNotDispatched` in `tests/unit/net/rpc/socket_rpc_test.cpp`.
- **Cost:** A film whose holders are all behind takes the saved path sooner.

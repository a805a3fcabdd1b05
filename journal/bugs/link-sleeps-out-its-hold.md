# A link's request sleeps out its hold after a transient error

- **Found by** a review of the design, by a model.
- **Symptom:** If the film's index could not be loaded at that moment, a segment request waited the whole 7 s, and then got a redirect.
- **Cause:** `dispatch_or_redirect()` did not retry, because each attempt would have begun a hold of its own, beyond the player's timeout.
- **Fix:** Holds count from `ApiRequest::received_at`, which the retries share. They follow after 100 to 400 ms.
- **Test:** `RetryableErrorBeforeTheHoldIsRetried` and `RetryDoesNotExtendTheHold` in `tests/unit/edge/plain_link_test.cpp`.

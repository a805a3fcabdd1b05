# LB18: the last two hosts retired together

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** both drained and failed `/healthz`.
- **Cause:** each checked its own view.
- **Fix:** a host retires only after another has confirmed that it stays. Of hosts that decide at once, each waits only for those with higher ids.
- **Tests:** `test_one_of_the_last_two_hosts_refuses_to_retire`.
- **Cost:** one call.

# TC4: a revoked token adds a lasting device

- **Found by** the clients' tester (a model).
- **Symptom:** With a site's clock 30 s ahead, a host that had not seen a revoked member's token accepted it for a
  second, and the links and devices of that second stayed.
- **Cause:** Each host dated a postdated token by its own first use.
- **Fix:** The first use is stored among the revocations; see [postdated tokens](../postdated-tokens.md).
- **Test:** `postdated_token_test.cpp`: `EveryHostRefusesATokenAsSoonAsItHasTheMembersRevocation`.
- **Cost:** The first request with a postdated token waits for five clocks and a write, each at most 0.3 s.

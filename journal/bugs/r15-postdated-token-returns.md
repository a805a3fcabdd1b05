# R15: postdated token returns

- **Found by** the API tester (a model).
- **Symptom:** A token whose `iat` was 75 s ahead was refused after the revocation, and later worked again.
- **Cause:** An `iat` over 60 s ahead counts as absent, but only until the clock comes near it.
- **Fix:** A host remembers the postdated tokens that it has seen, and gives each its own revocation once its member has
  one.
  [A stored first use](../postdated-tokens.md) has since replaced that.
- **Test:** `access_test.cpp`: `PostdatedTokenStaysRevokedWhenItsIssueTimeArrives`.
- **Cost:** A revocation for each such token until it expires. A postdated token that no host sees before its `iat`
  cannot be told from one that was issued then.
- **Why that cannot be fixed:** the site signs tokens without the hosts, so both cases give them the same bytes at the same time,
  and the second must be admitted. The expected failure is `test_postdated_token_that_no_host_has_seen_is_revoked`.

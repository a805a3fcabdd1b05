# TC1: a restart forgets a postdated token

- **Found by** the clients' tester (a model).
- **Symptom:** A token that was 70 s ahead worked again after a restart, its member's revocation and its `iat`.
- **Cause:** The tokens that a host had seen were only in its memory, and at most 10,000.
- **Fix:** That of TC4.
- **Test:** `postdated_token_test.cpp`: `FirstUseOutlastsTheHostThatSawIt`.
- **Cost:** That of TC4.

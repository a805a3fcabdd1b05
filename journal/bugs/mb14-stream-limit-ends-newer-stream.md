# MB14: the stream limit ends the newer stream

- **Found by** the members' tester (a model).
- **Symptom:** A viewing that began 3 s after a link was ended in its place.
- **Cause:** A link's start was its first recorded position, 5 s late.
- **Fix:** The start is dated back by the time played.
- **Test:** `stream_limit_test.cpp`: `AViewingThatStartsJustAfterALinkIsTheNewerStream`.
- **Cost:** None.

# MB12: the stream limit fails during an upgrade

- **Found by** the members' tester (a model).
- **Symptom:** While two of three hosts ran fd916d25, the upgraded host limited 3 to 5 of 12 members.
- **Cause:** Reports went to the first of all hosts, also to one without that call.
- **Fix:** They go to the first host that has it.
- **Test:** `stream_limit_test.cpp`: `AHostOfAReleaseWithoutTheLimitCountsNobody`.
- **Cost:** None.

# LB4: a retirement trusted a damaged copy

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** the host with the only intact chunk "can be switched off".
- **Cause:** the retirement counted listed chunks.
- **Fix:** each replacement must have been read since the retirement began.
- **Tests:** `RetirementTest.DamagedCopyIsNoReplacement`.
- **Cost:** the remaining holders read their copies at up to 100 MB/s each.

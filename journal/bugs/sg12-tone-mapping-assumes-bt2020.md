# SG12: tone mapping assumes BT.2020

- **Found by** the segments tester (a model).
- **Symptom:** HDR with the primaries or the matrix of BT.709 was oversaturated in the ladder, while `source` kept its labels.
- **Cause:** The colour table depended only on the transfer function.
- **Fix:** It depends on the matrix and the primaries too, which the ladder and `source` complete from the container by one function.
- **Test:** `FrameConverterTest.ToneMappingFollowsTheMatrixAndThePrimaries`.
- **Cost:** A worker keeps a table of 6 MB for each combination that it has met.

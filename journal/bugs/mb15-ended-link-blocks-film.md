# MB15: an ended link blocks its film on a device

- **Found by** the members' tester (a model).
- **Symptom:** After `revoke --link`, the device could not play that film for up to six hours.
- **Cause:** The stable link signed the same nonce again.
- **Fix:** It takes the first unrevoked nonce of a sequence that all hosts share.
- **Test:** `devices_test.cpp`: `ARevokedLinkIsReplacedByTheSameNewOneAtEveryHost`.
- **Cost:** None.

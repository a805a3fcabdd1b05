# MB11: a cached lease outlasts the last token

- **Found by** the members' tester (a model).
- **Symptom:** A host that had seen a lease of a year went on serving a device after the member's later, short token had
  expired.
- **Cause:** A cached expiry was not read again before it passed.
- **Fix:** A host trusts a lease for at most the grace period after its read, because no later token can end it sooner.
- **Test:** `devices_test.cpp`: `AHostThatKnowsALongLeaseStopsTheDeviceAfterAShorterToken`.
- **Cost:** With a grace of 0, each request of a device reads the member's record. By default, one read in 30 days.

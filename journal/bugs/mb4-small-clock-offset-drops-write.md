# MB4: a small clock offset drops a write

- **Found by** the members tester (a model).
- **Symptom:** A `PUT` that followed another at a host whose clock was 20 to 50 ms ahead got 200, and changed nothing.
- **Cause:** The write was repeated above the stored timestamp only if that was still in the future after the write. The same rule raised a delayed write of an old event above a later event.
- **Fix:** A write whose client still waits is raised above any stored timestamp. Any other is raised only if the stored one is further in the future than its event is in the past.
- **Test:** `MemberStoreTest.OnlyAWriteWhoseClientWaitsSupersedesASlightlyLaterTimestamp` and `ADelayedWriteIsNotRaisedAboveALaterEventAtAClockThatIsAhead`.
- **Cost:** A second round trip for such a `PUT`.

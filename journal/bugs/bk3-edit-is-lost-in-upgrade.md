# BK3: an edit is lost in a rolling upgrade

- **Found by** a tester, which is a model.
- **Symptom:** `edit` through an upgraded host exited with 0, and the next write by a host of fd916d25 erased the synopsis, ids and poster.
- **Cause:** A host writes a register back with only the members that its release knows.
- **Fix:** Changes of metadata and posters are refused, retryably, while such a host is registered. Hosts of 0.4.0 know every member of a
  record, so nothing is refused beside them. A release that adds a member to a record must refuse its writes in the same way.
- **Test:** `EditUpgradeTest.NoMetadataIsWrittenWhileAHostWouldDropIt`.
- **Cost:** None.

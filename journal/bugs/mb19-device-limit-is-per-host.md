# MB19: the limit of devices is per host

- **Found by** the members' tester (a model).
- **Symptom:** Three simultaneous additions at three hosts gave 22 devices.
- **Cause:** The lock was one host's.
- **Fix:** A host reads the record again after its write, and withdraws its device if there are over 20.
- **Test:** `devices_test.cpp`: `HostsThatAddDevicesAtOnceKeepToTheLimit`.
- **Cost:** One more read. Simultaneous requests for the last device can all be refused, and each then counts as a
  removal.

# WL5: a lost reply adds two devices

- **Found by** the pages' tester (a model).
- **Symptom:** A lost reply gave two players, or "the code is wrong" for a TV that was signed in.
- **Cause:** The page repeats a request at the next host, and neither route was idempotent.
- **Fix:** Both take a `request_id`. A player's secret derives from it and the cluster secret, and a pairing remembers
  its approval.
- **Test:** `devices_test.cpp`: `ARepeatedRequestAddsNoSecondDevice`; `test_access_pages.py`:
  `test_lost_replies_add_each_device_once`.
- **Cost:** None.

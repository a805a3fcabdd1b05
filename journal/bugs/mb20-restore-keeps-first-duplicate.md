# MB20: a restore keeps the first of two lines, and accepts values of any type

- **Found by** the members tester (a model).
- **Symptom:** One `POST /v1/member-state` with two exports stored the earlier position. A value of a wrong type made the member's titles or devices fail, and a timestamp of 2^63-1 hid all later writes.
- **Cause:** The decoder kept a key's first line, and the import checked only that a value was JSON.
- **Fix:** The decoder joins the lines of a key. The import checks each known field's type, and that its timestamp is between 1970 and a century from now. It imports nothing otherwise.
- **Test:** `MemberStoreTest.AnImportJoinsTheLinesOfOneKeyAndRefusesImpossibleTimestamps` and `MemberStateApiTest`.
- **Cost:** None.

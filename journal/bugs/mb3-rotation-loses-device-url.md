# MB3: a rotation loses a device's URL

- **Found by** the members' tester (a model).
- **Symptom:** A URL that was used between steps 2 and 3 got 404 after step 3.
- **Cause:** A host at step 1 signed the record with the old secret again, and another host's cache skipped the renewal.
- **Fix:** A use stores a signature by each of the host's secrets. No host can tell which secret is newer, and none
  needs to now.
- **Test:** `devices_test.cpp`: `AHostThatIsBehindInARotationUndoesNoRenewal`.
- **Cost:** One more field for each player.

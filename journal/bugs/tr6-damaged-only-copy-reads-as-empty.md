# TR6: a damaged only copy reads as empty

- **Found by** a tester (a model).
- **Symptom:** On a single host, the members of a damaged shard got position 0 as known, and a backup silently lacked them.
- **Cause:** A damaged file counted as one that had never existed.
- **Fix:** The host records the shard in `members/lost-shards`, and refuses its reads and its export until a restore has brought it.
- **Test:** `MemberStoreTest.ADamagedOnlyCopyIsUnknownUntilABackupIsRestored`.
- **Cost:** An operator without a backup must delete that file. A damaged journal still loses a single host's last minute unnoticed by readers.

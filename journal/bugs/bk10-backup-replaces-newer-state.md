# BK10: a backup of an old disk replaces later positions and revocations

- **Found by** a tester, which is a model.
- **Symptom:** After a restore, a position was 60 s instead of 300 s, and a revoked member was admitted. Edits and removals went
  back too.
- **Cause:** The fleet's value won by key, whatever its timestamp.
- **Fix:** [The join](../backup-join.md) uses the registers' and the catalogue's own merge.
- **Test:** The case "an old disk" of the seeded test in `tests/system/test_backup_join.py`.
- **Cost:** None.

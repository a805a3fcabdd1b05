# KN31: a fleet that is rebuilt from an export admits revoked members

- **Found by** the project's own list of limits.
- **Symptom:** Their tokens worked again with the old secret.
- **Cause:** The export had only the catalogue.
- **Fix:** It begins with the revocations, which `catalogue restore` joins first.
- **Test:** `test_a_fleet_that_is_rebuilt_from_an_export_refuses_revoked_members` in `tests/system/test_backup_join.py`.
- **Cost:** A program that reads exports must skip the lines with `revocations`.

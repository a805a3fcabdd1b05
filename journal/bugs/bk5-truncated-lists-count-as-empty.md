# BK5: a restore takes truncated lists for empty ones

- **Found by** a tester, which is a model.
- **Symptom:** With a list and its copy truncated, `restore` exited with 0 and admitted a revoked member.
- **Cause:** Only a line that was no JSON counted as damage.
- **Fix:** A list that matches no checksum is a failure for both commands. Each list has a third witness, `<list>.sha256`, so the
  loss of the copy alone still costs nothing.
- **Test:** `test_a_truncated_list_without_a_copy_is_not_taken_for_an_empty_one` in `tests/system/test_backup_join.py`.
- **Cost:** A backup of 0.4.0 that has lost the copy of a list needs one `sha256sum`. One without the directory `copies` and
  without checksums cannot be told from an earlier release's, so its lists are trusted; the first version of the fix refused those.

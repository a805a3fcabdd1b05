# TO4: `add` confuses files of equal size

- **Found by** a tester, which is a model.
- **Symptom:** Intact files did not match the torrent, at every repetition.
- **Cause:** A file was chosen by its size and name.
- **Fix:** Each file of an upload but the first is chosen by its hashes.
- **Test:** `test_files_are_found_by_content_and_a_changed_one_holds_up_no_other` in `tests/system/test_import_faults.py`.
- **Cost:** Those files, such as a DVD's later VOB files, are read once more before they are sent.

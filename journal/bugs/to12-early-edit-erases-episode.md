# TO12: an edit before a magnet link is indexed erases the episode's number

- **Found by** a tester, which is a model.
- **Symptom:** The edited episode had no series or number.
- **Cause:** Indexing left any edited metadata alone.
- **Fix:** The first indexing fills in the episode if the film has none.
- **Test:** `test_an_episode_that_is_edited_before_its_metadata_arrives_has_its_number` in `tests/system/test_import_faults.py`.
- **Cost:** None.

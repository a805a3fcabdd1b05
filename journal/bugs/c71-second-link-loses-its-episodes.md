# C71: a second magnet link's episodes are dropped

- **Found by** the operations tester (a model).
- **Symptom:** Two links of one pack with different `so` were added before the metadata arrived. Both commands succeeded, and only the
  first link's episodes appeared.
- **Cause:** Both links have one film id, whose torrent keeps the first `so`.
- **Fix:** The record collects each link's selection. Indexing stores the metadata only in a write that finds all of them added. An `add`
  that overlaps that write is repeated with the metadata.
- **Test:** `test_second_link_that_precedes_the_metadata_adds_its_episodes`.
- **Cost:** A member of records. An owner of 0.3.0 ignores it.

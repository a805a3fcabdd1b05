# LB6: a film that was added again missed its trash

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** with a dead swarm, a film that is not the largest file of its torrent stayed `indexing`, also after `remove` and `undelete`.
- **Cause:** indexing tried the largest file again.
- **Fix:** it first tries the file of an addition that is removed and not purged. An undeleted addition without a source is indexed in the same way.
- **Tests:** `test_film_that_is_not_its_torrents_largest_file_is_added_from_the_trash`.
- **Cost:** only `remove --purge` makes indexing choose afresh.

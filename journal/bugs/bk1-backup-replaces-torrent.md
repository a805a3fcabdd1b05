# BK1: a backup of a damaged fleet replaces torrents by magnet links

- **Found by** a tester, which is a model.
- **Symptom:** After the hosts had lost their disks, the nightly backup wrote etcd's magnet link over the torrent, and no restore
  had the film. Purging a film and adding its magnet link did the same.
- **Cause:** The previous entry was kept only if the fleet had left the film out.
- **Fix:** [Each list is joined with the previous one](../backup-join.md). An entry has metainfo if either side has.
- **Test:** `test_a_backup_of_a_damaged_fleet_restores_all_that_the_previous_one_had` and
  `test_a_magnet_link_does_not_replace_the_torrent_of_a_purged_film` in `tests/system/test_backup_join.py`.
- **Cost:** The previous lists are parsed twice.

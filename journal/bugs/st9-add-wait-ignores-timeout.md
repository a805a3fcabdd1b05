# ST9: `add --wait` ignores `--timeout` and restarts

- **Found by** a tester, which is a model.
- **Symptom:** It waited for ever for a dead swarm before it added the next torrent, and failed when the host restarted.
- **Cause:** Torrents bypassed the client that retries.
- **Fix:** All torrents are added first. The wait uses that client, and ends after the timeout without a supplying peer.
- **Test:** `test_a_dead_swarm_holds_up_neither_the_command_nor_the_next_torrent` and
  `test_the_wait_for_a_torrent_outlasts_a_restart` in `tests/system/test_import_faults.py`.
- **Cost:** `--wait` ends after 300 s without peers by default.

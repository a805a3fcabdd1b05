# C67: a stalled owner adds episodes after `remove --all-episodes`

- **Found by** the developer of C65 (a model). It is the remainder of C54.
- **Symptom:** If the owner stalls for over 2 s while it adds a magnet link's episodes, the command exits with 0, and the remaining
  episodes appear afterwards. Repeating the command removes them.
- **Cause:** The catalogue records no removal for an episode that has yet to be added.
- **Failed attempt:** C54 inferred it from the main film's removal, which lost episodes (C65, C66).
- **Fix:** The command records `pack_removal_version` in the main film's entry. Each write of an episode is a transaction on that
  entry's revision. The removing host then reads the earlier episodes from etcd, so the command no longer polls. That polling
  also made C54's test depend on timing.
- **Tests:** `test_paused_owner_adds_no_episode_after_the_removal_of_its_pack`, and in `EntryOrderTest`,
  `RemovalOfAPackEndsTheAdditionOfEpisodesForEarlierRequestsOnly` and `EpisodeIsNotWrittenIfItsPackIsRemovedWhileItsTorrentIsSaved`.
- **Cost:** The parameter `cancel_episodes`, a member of entries, and one read of etcd for each episode. A refused write leaves its copy of
  the torrent, as a crash at that point does. Hosts of 0.3.0 ignore the parameter and the member, so the bug remains beside them.

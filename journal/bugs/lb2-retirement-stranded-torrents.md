# LB2: hosts that retired together stranded torrents

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** when seven of nine hosts retired at once, uploads became `incomplete`, retirements hung, and private torrents were lost.
- **Cause:** the search for a torrent left out draining hosts, and the retirement counted no torrents.
- **Fix:** readers use `rank_possible_holders()`, which includes draining hosts; so do posters and the survey of copies. Torrents are a kind of [the handover](../retirement-handover.md).
- **Tests:** `test_hosts_that_retire_together_leave_every_film_torrent_and_poster`; the histories check the disks at the end of each retirement.
- **Cost:** a retiring host reads each of its torrents from five others once.

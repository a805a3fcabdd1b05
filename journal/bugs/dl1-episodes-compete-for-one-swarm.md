# DL1, DL2, ST3 and ST4: the episodes of a pack compete for one swarm

- **Found by** two testers (models).
- **Symptom:** The only viewer of a pack stalled for 17 s of 30. Behind one address, most episodes were never indexed.
- **Cause:** Owners were ranked by film id, so several hosts joined the swarm. They shared the seeders' bandwidth, or the one
  connection that each accepts from an address.
- **Fix:** [One owner for each torrent](../torrent-owner.md), whose scheduler puts the watched episodes first.
- **Test:** `OwnershipTest.FilmsOfATorrentHaveOneOwnerOnceNoHostRanksByFilm`; `test_season_packs.py`.
- **Cost:** One host plans, checks and repairs all episodes of a pack.

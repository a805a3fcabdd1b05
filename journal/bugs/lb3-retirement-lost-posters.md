# LB3, BK4: a retirement lost posters

- **Found by** two testers, which are models, on 0.4.0.
- **Symptom:** the poster from `edit --poster` was on no host after the old hosts had retired.
- **Cause:** the retirement counted no posters, and they were copied only every 120 s.
- **Fix:** posters are a kind of [the handover](../retirement-handover.md).
- **Tests:** `test_hosts_that_retire_together_leave_every_film_torrent_and_poster`, and the histories.
- **Cost:** none.

# DL3, DL4 and ST2: a former owner stays in the swarm

- **Found by** two testers (models).
- **Symptom:** After an owner's restart, a film froze for over 2 minutes behind one address. Otherwise the former owner took 40%
  of the swarm.
- **Cause:** A session lingered for `swarm.linger_s` whether or not its host still owned the film.
- **Fix:** A session lingers only on the film's owner.
- **Test:** `DownloadTest.FormerOwnerDoesNotLinger`; `test_restarted_owner_gets_the_seeders_connection_back`.
- **Cost:** A host that gets a film back has to earn its upload slots again.

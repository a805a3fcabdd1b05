# C82: `remove` of a large pack's main film times out

- **Found by** the tester of the catalogue's fixes (a model), as a regression of C74.
- **Symptom:** While 1,000 episodes were being added, the command exited with 3 after 30 s. The film was removed 60 s later.
- **Cause:** The host adds the pending episodes first, and the command had the timeout of all requests.
- **Fix:** That request has a timeout of 4 minutes.
- **Test:** `test_removal_of_the_main_film_waits_longer_than_the_default_timeout_of_30_s`.
- **Cost:** `remove` of any torrent's main film takes that long to report a host that accepts the connection and hangs.

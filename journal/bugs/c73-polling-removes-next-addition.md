# C73: `remove --all-episodes` deletes episodes of the next addition

- **Found by** the operations tester (a model), as a regression of C65.
- **Symptom:** A pack's torrent was added 1 s after its removal, and 69 to 111 of 200 episodes remained.
- **Cause:** The command still polled for late episodes, and took the new ones for those.
- **Fix:** That of C67, which removes the polling.
- **Test:** `EntryOrderTest.RemovalOfAPackEndsTheAdditionOfEpisodesForEarlierRequestsOnly` covers its replacement.
- **Cost:** See C67.

# RD4: hosts' lists of hosts differ for good after etcd is restored

- **Found by** the members' seeded histories 1479, 2110 and 2313.
- **Symptom:** Two minutes after the last fault, a host still listed a removed host, or a running one as draining. Hosts then moved members' groups back and forth.
- **Cause:** etcd was restored from a snapshot, not emptied as first assumed. A relay noticed a restore only by a revision below its own. If other hosts registered before it reconnected, it resumed its watch, and missed the writes that had reused its revisions.
- **Fix:** Before it resumes a failed watch, a relay reads the registrations. One up to its revision that it does not have proves a restore, and starts a new epoch.
- **Test:** `ChangeRelayTest.RestoreThatHasCaughtUpWithTheRelayResetsTheFollowerOfATopicWithDeletions`.
- **Cost:** Each relay reads all registrations once after an outage of etcd.

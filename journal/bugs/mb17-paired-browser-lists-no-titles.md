# MB17: a paired browser lists no titles without a quorum

- **Found by** the members tester (a model).
- **Symptom:** With two of three hosts hanging, a paired browser got 503 instead of titles with unknown progress.
- **Cause:** Every request of a device needed its member's lease, which is in the member's record.
- **Fix:** A listing checks the lease while it is made, and for at most 2 s. A lease that stays unknown passes, unless this host has last seen it expired. Opening a film still needs it.
- **Test:** `DevicesTest.WithoutAQuorumABrowserListsTitlesButOpensNothing` and `AnExpiredBrowserListsNoTitlesAlsoWithoutAQuorum`.
- **Cost:** During such an outage, an expired browser can list titles at a host that has not refused it before.

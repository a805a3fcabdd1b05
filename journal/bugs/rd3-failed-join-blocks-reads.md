# RD3: a second host that dies while it joins blocks reads

- **Found by** a tester (a model), in the new replica sets.
- **Symptom:** Some members of a fleet of one stayed unknown.
- **Cause:** The first host had sealed its set, and the successor needed the second.
- **Fix:** A sealed replica still answers reads if neither its set nor the successor has a write quorum without it.
- **Test:** `ReplicaSetTest.TheOnlyHostStaysReadableIfASecondDiesWhileItJoins`.
- **Cost:** None.

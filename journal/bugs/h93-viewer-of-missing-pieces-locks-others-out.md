# H93: a viewer who waits for pieces that no peer has locks others out

- **Found by** the core tester (a model).
- **Symptom:** In a swarm with 80% of a film, a new viewer of the available part got `over_capacity` for a minute.
- **Cause:** The waiting viewer's run counted as a whole stream of the swarm, although it received nothing.
- **Fix:** A run whose next segment needs a piece that no uploading peer has is no load.
- **Test:** `test_viewer_of_missing_pieces_locks_nobody_out`.
- **Cost:** If a peer with those pieces appears, the swarm may have more viewers than it can supply.
- **Later:** The two viewers also got [each other's refusal](../incomplete-swarms.md).

# H92: one member's original links take the swarm from another member

- **Found by** the core tester (a model).
- **Symptom:** Beside eight links of one member, another member's only viewing stalled for 68 s of 130.
- **Cause:** The sharing of a swarm (K31) saw only runs.
- **Fix:** Readers count in it too. The read-ahead and the pending read of a reader that yields are speculative.
- **Test:** `test_surplus_links_of_one_member_yield_the_swarm_to_another`.
- **Cost:** Links that start at the same moment are still all admitted. The surplus ones then wait: in the finder's
  script, six of the eight got no byte in 130 s.

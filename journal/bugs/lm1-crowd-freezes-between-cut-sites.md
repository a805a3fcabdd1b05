# LM1: a crowd freezes when two sites are cut off from each other

- **Found by** a tester (a model).
- **Symptom:** With 1,300 viewers of one film and the link between two sites down, 2 to 5 of 18 seeking viewers got only
  `hold_timeout` for 30 s.
- **Cause:** Statements went through a relay in the third site to an owner that the edge could not reach, so its segments were out
  of reach too. Recovery went to the edge's own owner, which had no playheads.
- **Fix:** An edge whose relay acknowledges for an owner that it cannot reach calls its own owner directly, until that host is
  reachable or no longer registered. An owner's crash does not have this effect, because its relays no longer reach it either.
- **Test:** `fleet_test.cpp`: `EdgeThatIsCutOffFromTheOwnerLeavesARelayThatIsNot`. Two earlier forms of it passed without the fix,
  because the relay was also the runner-up.
- **Cost:** During such a partition, the cut-off site's owner gets one call from each of its edges instead of one from each relay.
  That was not measured at scale.

# KN14: mild slowness moves films and runs, twice

- **Found by** the simulator's checker, on 3,000 hosts.
- **Symptom:** 721 of 815 changes of placement without a cause followed timer delays of 21 to 112 ms.
- **Cause:** One flag barred new work, moved live runs and changed the rank of owners.
- **Fix:** [Two levels](../slow-hosts.md#two-levels). The checker no longer excuses a takeover after slowness.
- **Test:** `HostThatIsNoLongerSlowTakesItsFilmBackWithoutReplacingItsRuns` in `site_fault_test.cpp`, and both `slow_host_test.cpp`.
- **Cost:** A mildly slow owner adds its delay to each step of a seek. The registration has a new member. A severely slow host that returns still plans its films' runs anew.

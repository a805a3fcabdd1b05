# H94: a link that yields the swarm ends in mid-film

- **Found by** a tester of the fixes (a model), as a regression of H92.
- **Symptom:** A member's second original link got no bytes and was closed after 60 s, and mpv exited with code 0. It
  also happened on a swarm that just sufficed for all three players.
- **Cause:** Other links read ahead without a limit, so no throughput was ever spare. One low estimate began the
  sharing, which then kept a margin of 20%.
- **Fix:** A read yields for at most 15 s. Links count in the sharing only while the loads exceed the estimated
  throughput by a quarter.
- **Failed attempt:** With the time limit alone, the link stayed open but stalled for 156 s of 210 on the swarm that
  sufficed.
- **Test:** `test_surplus_links_of_one_member_yield_the_swarm_to_another` also requires bytes for every link. Its
  readers now wait 40 s instead of 10 s, which was less than the time limit. Only the finder's script covers the
  threshold.
- **Cost:** `may_yield` in the read call. In a shortage of under a quarter, all members share the stalls.
- **Not verified:** By a tester's reading, a response's first read never yields, so short ranges bypass the sharing.

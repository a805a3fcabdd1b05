# The design target on real machines

## Questions

One 32-core machine holds 250 scaled hosts, or six at full cost, on loopback. It leaves two questions.

1. Does `evening-premiere` meet its figures at full cost, with real bytes, links of 1 Gbit/s and three sites? Three library copies need ten hosts, and
   the lost site must leave more hosts than an owner's pool of seven, so the smallest fleet has 12 hosts: 48 cores before any viewer runs.
2. Is it flat up to 3,000 scaled hosts with 60,000 viewers? The virtual-time test has no viewers, library or sockets. A rehearsal on 300 hosts,
   and then one on 1,000, must first show that the simulator can start, replay and check such a run, and what grows.

The rehearsal on 300 hosts left a third: does [forwarding first calls](first-calls.md) shorten opens where round trips and handshakes are real?
It is repeated with that change, beside the run on 1,000 hosts.

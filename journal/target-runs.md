# The design target on real machines

## Questions

One 32-core machine holds 250 scaled hosts, or six at full cost, on loopback. It leaves two questions.

1. Does `evening-premiere` meet its figures at full cost, with real bytes, links of 1 Gbit/s and three sites? Three library copies need ten hosts, and
   the lost site must leave more hosts than an owner's pool of seven, so the smallest fleet has 12 hosts: 48 cores before any viewer runs.
2. Is it flat up to 3,000 scaled hosts with 60,000 viewers? The virtual-time test has no viewers, library or sockets. A rehearsal on 300 hosts,
   and then one on 1,000, must first show that the simulator can start, replay and check such a run, and what grows.

The rehearsal on 300 hosts left a third: does [forwarding first calls](first-calls.md) shorten opens where round trips and handshakes are real?
It is repeated with that change, beside the run on 1,000 hosts.

## What the rehearsals found in the simulator

| Finding | Change |
|---|---|
| A film with `is_kept` had only the chunks that its viewers reach, so the fleet never counted it as kept. It planned, saved and replicated `source`: 60,696 segments on 18 hosts, and 0.105 core a proxy. Every earlier figure of a kept workload measured that path | The other chunks are sparse files of zeros with valid checksums, and a run waits until each film is kept. No `source` segment is saved, and a proxy takes 0.052 core. Whole copies would take 140 GB a host. The scan would read the zeros, so it is off, and with it idle preparation |
| Every host machine hashed every kept film: 2 TB each for 20,000 films at a byte divisor of 64 | The part that runs the swarm hashes it, and the parts exchange the ids. Preparing 6,668 films takes 55 s |
| Bit rates were dealt by the largest absolute deficit, which ends in a round robin. So half of the unsaved films were 2160p HDR, where the target has 12%. The cold p99 on 18 hosts was 1.87 s (805 waits), with a floor above it | They are dealt in proportion. **This eases the workload, and followed a slow run**; a second reader confirmed the shares against the target |
| The workload lacked the films that nobody watches, a third of the catalogue | Added |
| A simulated remux paid for audio that a real one copies, and took 30 ms instead of 3 | Corrected in [the cost model](cost-model.md) |

## Checking a large history

300 hosts write 3.5 million events into their digests: 814 MB, or 79 MB after `zstd -3`. `merge` took 88 s, and held the whole history in memory.

| Cost | Change |
|---|---|
| Each line was parsed three times and serialized once | Digests begin each line with its time, and are interleaved unparsed. The report parses only its own films' lines |
| A sixth of the events only said that `source` had been made | A digest has them as ranges |
| 30 µs an event on one thread, over half of it in comparisons of hexadecimal ids in ordered maps | Hash maps for the largest tables, and six threads, each with its own checks and its own record of the faults |

Dropping the jobs that no wait needs would have shrunk the digests by half, but the check for starvation reads them.

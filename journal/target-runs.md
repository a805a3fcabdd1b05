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

`merge` then took 25 s for 300 hosts and 134 s for 1,000, on eight cores; the latter had 2.4 GB resident after 100 s. The digests of 1,000 hosts are 2.9 GB, or 284 MB compressed.

## Runs

One run a row, in order. Waits are p50 / p99 in seconds; [later runs](where-time-goes.md) reach 3,000 hosts.

| Hosts | Cold | Opens | Violations | What it found |
|---|---|---|---|---|
| 300 | 0.05 / 0.61 | 0.24 / 0.87 | 68 | [First calls](first-calls.md) take four round trips. The checker did not know that an edge follows a stock player's switch with a delay |
| 12 | 0.14 / 2.32 | 0.20 / 0.85 | 12 | A link's backward seek did not count as waiting. Remux jobs queued behind one worker, and an edge paid the hedge's delay for each segment |
| 300 | 0.04 / 1.04 | 0.21 / 0.94 | 270 | Nothing: its machines lost up to 79% of their time to their hypervisors |
| 1,000, a lost site | 0.05 / 7.92 | 0.53 / 3.28 | 687 | The median machine was 76% busy before the loss, so the waits say little. After 120 s a host had served its peers 1,974 reads of the catalogue, against about 200 on 300 hosts, and had 2,176 connections. Peers now exchange only the entries that differ, which has not been measured at that size |
| 12 | 0.06 / 1.79 | 0.16 / 1.18 | 0 | The tail is one stock viewer of 2160p HDR, and an exact seek at 60 Mbit/s |
| 12, a lost site | 0.15 / 12.7 | 0.21 / 1.44 | 7 | Stock players that time out choose 360p, which is unsaved, so the workers' load rose from 1.5 to 2.3 cores a host |
| 100 | 0.04 / 0.40 | 0.16 / 0.71 | 0 | |
| 300 | 0.03 / 0.48 | 0.15 / 0.68 | 10 | See below |

The last two runs had 17 hosts a machine. They were to show whether the fixes had removed the violations, and how a host's cost grows: by 1% in CPU time and 8% in messages.

- Nine violations are changes of placement. Six hosts had called themselves slow during the import, at latencies of 21 to 112 ms. The five examples are on two of those, 13 s into the run, and name an open as
  the cause; by reading, the hosts had recovered and taken their films back.
- One is a stock viewer whose seek in `source` changed to an unsaved transcode midway. The checker looked only for jobs of `source`.

## The rig

- A machine's disk holds 24 GB, and a host at full cost needs up to 30. One btrfs over a file on that disk and one in memory gave 43 GB. Some reads then come from memory.
- 24 scaled hosts saturate an eight-core machine at 1,000 hosts, of which its tunnels take 1.4 cores. With 17, most machines were under half busy at 300.
- Twelve hosts give about 20 cold transcodes a run, so one viewer decides the tail. Pool seeds.

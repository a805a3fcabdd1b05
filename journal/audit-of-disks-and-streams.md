# The audit of disks, streams and removals

## The problem

P2 promises that a saved segment survives a power loss, but a local audit could only kill processes. Streamed replies rarely met a fault: 124 in a run of ten
minutes, with no count of those whose encoder had failed. Nothing checked that a confirmed removal holds. And several checks had been eased after failing runs.

## Choices

| Question | Choice | Why |
|---|---|---|
| Power loss on one machine | ext4 on a loop device for each host, and its shutdown ioctl without a flush | It is the real file system and its recovery. A copy of the image would not be atomic, and a preloaded library would test our own model of a disk. Neither was built. |
| A slow disk | The simulator's preloaded library | A frozen file system first syncs everything, and would leave processes that cannot be killed. |
| Crashes in mid-stream | A phase in which all viewers seek every 5 s, and workers die 0.05 to 0.6 s later | With the simulated encoder, 8 to 26 complete replies a run continued after their job had failed; with x264, at most 2. |
| Removals | Pauses of up to a fifteenth of the phase between commands, filled with probes | With the earlier 2 s no probe was old enough to be judged. |

## Broken builds

| Defect | Result |
|---|---|
| `fsync` does nothing; 10 power losses on three hosts | 2,418 `saved_segment_lost`, 76 `intact_segment_removed`, 40 `kept_film_lost`, 15 `confirmed_position_lost` |
| A failed stream ends regularly | 37 `wrong_bytes_served`, 33 `served_before_saved`, 9 `held_request_answered` |

The checks of resumed segments and of removals have failed only on planted records.

## Findings

| | Finding | Evidence | State |
|---|---|---|---|
| 42 | A replica shared a hedged segment with its site before any host had saved it. | 2 `served_before_saved`, with an `fsync` of 2 s | Fixed |
| 43 | A revocation that etcd had stored waited for a slow disk without a timeout. | 1 `hold_exceeded`, of 16.0 s | Fixed |
| 44 | While two of three hosts drained, the third confirmed members' writes alone. | A stale 404 twice; once a device and a position were lost with that host's disk | A reachable draining host now takes the second copy. One that has exited cannot |
| 45 | A backup took the video of a film that was just becoming kept, but not yet its subtitles. The restore then waited for the dead swarm. | 1 `command_failed` | Fixed |
| 46 | With 11 changes of owner in 45 s, one remux job was cancelled 14 times in a minute. A new owner often cancels its first job within 60 ms and begins it again. | 1 `job_cancelled_repeatedly`, among 115 power losses in 300 s | Open; the limit is unchanged |
| 47 | A retirement converges slowly if the other stores are full. In 80 s they saved 4,009 copies and evicted 4,407 segments, while the two counts of uncopied segments moved between 58 and 208. We infer that the copies evict each other. | One of four hosts retired within 120 s after an overload; two of two within 200 s without one | Open |
| 48 | A host with 5% of its CPU time dropped a surplus segment 2.8 and 4.3 s after the two replicas had evicted theirs. Probably their confirmations were older. | 1 `last_copy_dropped` | Open |

## The short audit was not reproducible

Each host drew its faults from the seed and its address, which is random. So every run of `test_audit.py` explored a new schedule, of up to six overlapping faults on three hosts.
On busy cores, 6 of 25 runs of its workload failed, and 4 of 22 with the fixed schedules below: four for findings 44 and 45, one for lack of CPU time (`starved`, 2.1 s), and five for these mistakes of the audit.

| Mistake | Change, which a second reader has checked |
|---|---|
| A restore must exit with 0, although faults had destroyed an upload before any backup | It may fail for exactly the destroyed films that the backup lacks |
| The revocation of a device's URL lacked the label by which other requests get the limit of stale reads | It has it |
| A member's write and an upload always have two copies | One, while all other hosts drain |
| A revocation with 202 binds for ever, although all three disks were replaced before etcd returned | It is lost if every host has missed it or lost its disk |
| The crowd's held requests were no waits, so a hedge for one had no cause | A held request of a waiting viewer is one |

Longer runs showed two more. An interval of seven segments took 15.14 s on a host with 5% of its CPU time, and began after 5.1 s; P7 bounds each hold, so the longest silence now counts.
And a fourth encoder was another program that had got a dead worker's pid, so workers are now known by their start time too.

The faults now follow from the seed. Seed 1 then replaced up to five disks in 30 s, and in two of seven runs left no chunk to compare, which the test requires. We took the lowest seed whose schedule
replaces only one host's disk, 24, before running it. Its first 15 runs showed the last mistake and the upload's, and the 18 after their correction passed. Other seeds remain the way to explore.

## Checks that had been eased

| Check | Verdict |
|---|---|
| The simulator accepts a change 14.5 s after a stock switch | The earlier 2 s contradicted the documented delay, but the replacement also excused a change after a switch that the host had followed at once. It now ends when a run is created in the new rendition. `dithering` and `evening-library` with stock players pass (one run each). |
| `probe_delay` of 4.5 s | It equals the documented maximum, for the documented case only. The bound by half of the buffer is left to the unit tests. |
| Two hosts' jobs after a move or a failed job | Right. It needs a move with a cause of its own, and allows two hosts, forwards. |
| A stale 404 of a device | Already restored for a site that is cut off. |
| A 202 across a partition | No host can know what it cannot be told, and the manual now says so. But the excuse also covered the revocation's own side, and no longer does. |
| No bound on calls at a start or a site's outage | The product misses it: 2.35 and 1.32 times from 32 to 96 hosts, 1.91 and 1.24 from 100 to 300. It is an expected failure. |
| A smaller test of an import's leases | As strict. It fails on fd916d25, and the earlier test passes on this release (three of three). |
| One reference is fetched as VLC | Right. VLC gets other headers, and the comparison is still exact. |

## The runs

The machine's load was 45 to 250 on 32 cores. Every run ends with `restart:120`. "Full" stands for
`active:50,overload:30,active:10,quiet:50,active:20,retire:120,active:30,crashes:60,active:20,sites:80,faults:240,active:20`.

| Seeds | Hosts, encoder; phases | Violations |
|---|---|---|
| 5401, 5416 | 6, simulated, own disks, partitions and faults every 30 s; `active:40,crashes:60,active:20,sites:80,faults:180,active:20` | 5401: none. 5416: finding 48 |
| 5403, 5414 | 6, simulated, only disk faults, every 14 s; `active:40,faults:300` | 5403: findings 42, 43 and 46. 5414: none |
| 5408, 5413 | 6, simulated, partitions every 20 s; full | 5408: the reused pid. 5413: none |
| 5418 | 6, simulated; `active:50,retire:200,active:30` | None |
| 5402, 5415 | 4, simulated, upgraded; `active:60,upgrade:90,active:35,crashes:60,active:15,faults:120,active:20` | 5402: the interval of 15.14 s, and `film_unplayable_after_upgrade` for a film of 400 s that was wholly saved. 5415, with 900 s: none, after `check` had been repeated with this release's references |
| 5407, 5412 | 3, x264, upgraded; `active:50,upgrade:60,active:35,crashes:60,active:20,sites:80,faults:90,active:20` | 5407, at a load of 200: 8 sick hosts and 10 violations, among them refusals for lack of CPU time and the move of a film that was not yet saved. 5412: one sick host, and a link that fd916d25 ended |
| 5411, 5417 | 3, x264; full without the retirement and its `active`, and with `faults:120` | 5411, on four cores: 18 sick hosts and 104 violations. 5417, on eight: one `player_failed` |

In `crashes`, a kill is aimed at a film's owner, and each successor can be hit in the same storm. In 5417 that took all three hosts, which no player survives. The check does not excuse it, and the schedule should
avoid it. With x264 on eight cores most segments were saved before that phase, so it streamed little.

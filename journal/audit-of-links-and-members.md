# The audit of links, members, backups and sites

## The problem

The audit knew viewings, plain links, the library and the trash. Adaptive links, streamed segments, positions, devices, uploads,
backups, sites and retirement had only their authors' tests, none of them under overlapping faults. And both placement checkers had
gained three excuses that nobody had reviewed.

## Excuses that were too wide

| Excuse | What passed | Now |
|---|---|---|
| A run for the cause `idle` | All its events were dropped: it could start on a busy host, move, go back or skip. | It follows the rules of every run, on the owner only, and not within `owner.idle_delay_s` of a viewer's job. |
| `lost_run_id` of a run that was ever throttled | Any action with any cause, any number of times | One move for each throttling, while it lasts, with a viewer's cause or that of the run's dispatch. Other parts may change for 2 s. |
| `job_failed` on a slow host | Every change of every film and viewing of that host | Changes of that rendition, for 2 s. `host_sick` no longer counts for packet loss. |
| A hedge | One move for each segment index, so a run could hop at every segment | Its host must have had the run for a second, and the segment must be unsaved. |

The first strict run found finding 34. `bench/generate_workloads.py` had lost 118 lines without a review; they had moved to `workload_parts.py`,
and all 28 earlier workloads are byte-identical (seeds 1 and 77, with 6 and 25 hosts).

## Choices

| Question | Choice | Why |
|---|---|---|
| How to record a real player | A load balancer in the audit's client | The player stays unmodified, and every request gets the same record and checks as the scripted ones. |
| GStreamer and mpv get other decoding times | Compare the samples that the track runs name | The first x264 run reported all 35 of GStreamer's intervals. Skipping them would have left real players unchecked in `source`. Comparing `mdat` boxes failed too, because those of a retimed interval also hold the old headers. |
| When may a position be old? | If two sites are down at the read, or lose disks within 20 s | That is the documented limit. With every kind of fault, 72 to 77% of the reads are judged, but only 14 after the restore. Without disk faults, 111 are. |
| When has a host retired? | When only its viewers are left | The probes use every host, so none of the first six retirements completed, and the check could not fail. It now has a phase of its own. |
| Partitions on one machine | A private network namespace, a group id for each host, and `nft` | Loopback connections all come from 127.0.0.1, so addresses cannot tell the hosts apart. |
| Counting workers | Read only the processes that are under 2 s old | Among 1,000 processes, each supervisor took 35% of a core. |

## Findings

| | Finding | Evidence |
|---|---|---|
| 34 | Idle preparation began 2.3 s after a viewer's job. It sampled the load every 5 s, and missed a run that had finished. | 17 `prepared_while_busy` |
| 35 | A backup exited with 1 if a film was removed while it ran. | 3 of 22 backups |
| 36 | A backup of a kept film that was being indexed again could not be restored. The new fleet waited for the dead swarm before it would take the files. | 1 `command_failed`, 0.2 s after an undelete |
| 37 | A site that was cut off confirmed a new device by itself, because it counted only the sites that it reached. The other sites refused the device. | 1 `refusal_not_retryable` |
| 38 | A host that learned of a release and a removal together logged `task_failed`. | 2 `host_failed`, both at a reconnection to etcd |
| 39 | An upload whose generated torrent had been lost could never be added again, and every backup then failed. | `playhead add` failed for two minutes on a healthy fleet |
| 40 | A link's subtitle request that was held while its film moved to another profile got a 409. | 1 `refusal_not_retryable`, with GStreamer in an upgrade |
| 41 | A film that is removed during a backup stays in its catalogue without files, so the restore exits with 1. | 1 `command_failed` |

Findings 34 to 39 are fixed. The fix of 38 follows from reading the code, and has no test.

## The audit's own mistakes

- The revocation of a device's link counted as a changed demand of its film, so none of 37 segments in steady playback was judged. A link to the
  film's own file has no run, and now is no cause: 18 of 37.
- The balancer stayed at a retiring host that redirected it, 9,000 times. It also sent a link to hosts of fd916d25, which serve only their own.
- A revocation that the small side of a partition has answered with 202 was expected to bind the large side, which cannot know it.
- A removal of a device on a site that was cut off got 404, which was a documented stale read. Since the fix of 37 it is refused, and the check requires that.
- Three x264 hosts that each claimed four cores shared four, on a machine with a load of 80. One found itself sick twice without an injected fault,
  which gave 5 violations of P4. Dividing the cores among the hosts was not enough: workers run at a low priority, and still got 15% of a core
  beside other work. Only the run that had its cores to itself was free of that.
- The restored host has another encoder profile, and refuses a film until that has moved. The reader did not retry.
- `Path.glob()` failed on a directory that the host had just deleted, which ended two runs. In a third, etcd died of SIGHUP while it was paused,
  because the shell that had started the audit had exited; use `setsid`.

## The runs

All were local, on four cores of a machine whose 32 had a load of 30 to 120.

| Seeds | Hosts, encoder | Violations |
|---|---|---|
| 2, 3, 402, 406, and `test_audit.py` | 3, simulated, as in CI | Seed 2: the balancer mishandled absolute URLs. The others: none |
| 101, 102, 103, 403, 404 | 6, simulated | Findings 34 (101) and 38 (403). The others: none |
| 501, 601, 701, 801 | 6, simulated, with partitions | 501: findings 37 and 38, and the 202. 601: the 404 of a removal. 701, before the fix of 37, with the stricter check: 3 `confirmed_position_lost`. 801: none |
| 201, 401, 405 | 4, simulated, upgraded from fd916d25 | 201: the audit asked fd916d25 for adaptive links, and its film was too short to need an encoder. 401: finding 36, and a link at the wrong host. 405: none |
| 603 | 3, x264, upgraded | Finding 40; sick hosts; the restored films' reader |
| 702, 802, 803 | 3, x264 | 702: the comparison of `mdat` boxes, and sick hosts. 802: sick hosts, with 7 `change_without_cause`, 3 `starved` and 2 cut streams. 803: finding 41 |
| 1, 202, 301, 602 | Unfinished | The first three by the audit's own failures, and 602 by finding 39 |

Only three hosts have completed a retirement under load, in seeds 103 and 404. In seed 801, none did within its 25 s.

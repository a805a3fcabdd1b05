# The independent audit

## The problem

The simulator's checker and the proxy were written from the same assumptions, and the simulator cannot cut a machine's
power, move its clock or drop its packets one way. So `audit/` has its own client, process recorder and checker, written
from the public interface without reading the simulator's viewer or checker. It uses the simulator only for films and
swarms.

## Design

| Question | Choice | Why |
|---|---|---|
| How do machines coordinate? | They do not. Each derives the phases, the seek storms and its faults from a start time and a seed. | A controller's connections would fail in the same partitions and power losses. |
| Which clock orders the records? | The monotonic clock, anchored once. Samples pair the log's size with the system clock's error, which corrects the log's times. | Clocks jump by up to an hour. The main check of P3 needs only the client's clock. |
| What is a cause for P4? | Statements in the client's record, not the `cause` that a host logs. | A host that dithers would also log a cause. |
| How is a stray probe recognized? | One rendition of each film is never stated. | Any segment of it that a worker begins is a violation, even during faults. |
| Both back ends? | One fleet, with four hosts of each. | It halves the run, and is the state of a rolling upgrade. Finding 3 appears only there. |

Within 20 s of any fault, every placement change is excused. So P4 is tested by the phases without faults.

## Each check can fail

`test_audit_checker.py` plants violations in a history. That does not show that the load provokes them, so the short
audit also ran once against each of these deliberately broken proxies:

| Defect | Violations found |
|---|---|
| Checksums are not compared on reading | 3 `wrong_bytes_served`, 5 `wrong_bytes_stored` |
| Segments are saved although their source failed verification | 59 `wrong_bytes_served`, 11 `wrong_bytes_stored` |
| A tenth of the segment files is deleted at start-up | 35 `saved_segment_lost`, 8 `not_served_after_restart` |
| Generations are not compared | 563 `stale_request_answered`, 12 `held_request_answered`, 5 `held_request_not_refused` |
| Runs are replaced every 2 s, with the logged cause `statement` | 36 `change_without_cause` |
| One slot more than the budget | 721 `over_budget` |
| Holds of 21 s | 3 `hold_exceeded` |

## Runs

Each has a new seed, eight hosts on separate machines, and the same phases. The waits are those of an overloaded fleet with
corrupt peers, so they say nothing about P6.

| Commit | Requests | Faults | Findings | Wait without faults, p50 / p99 (count) | With faults |
|---|---|---|---|---|---|
| `fd24c05` | 214,066 | 137 | 2 to 5 | 0.70 / 7.6 s (456) | 0.57 / 30.1 s (1,352) |
| `abc5899` | 238,212 | 139 | none | 0.75 / 4.2 s (439) | 0.31 / 19.1 s (1,421) |
| `282758b` | 242,149 | 147 | 7 | 0.54 / 4.1 s (474) | 0.42 / 15.8 s (1,413) |

Two local variants also passed, once each: a single host without etcd and with a budget of 1, and three hosts with a quota
of 60 MB (271 evictions).

## Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 1 | A worker whose host was killed wrote a plain line into the JSON log. | `error: send: Broken pipe`, once in the first local run | Workers log their failures as events. |
| 2 | A host with an empty disk, started while etcd had no quorum, told open viewings that their film did not exist. A failed lookup was treated as an absent film. | 1,395 replies of 404 in 25 s | The refusal is retryable until etcd answers. |
| 3 | When a partition hid every host of a film's profile, requests got a final 409. | 117 replies | A retryable 503 |
| 4 | A full disk ended the task that saves the list of hosts. | 7 `task_failed` events | The task handles the failure. |
| 5 | With six runs on three slots after a seek storm, the slots changed run at nearly every segment. A run that was rescued for one segment made the displaced run the next to need a rescue. | Up to 15 alternations a minute, 7 of them in 6 s | At most six turns a minute in steady playback, and each turn makes the next longer. The reproduction also showed waiting and endangered runs cancelling each other's jobs. |
| 6 | docs/api.md did not cover three codes that viewers received. | `catalogue_unavailable`, `timeout`, `host_unreachable` | The table has a row for any other 503. |
| 7 | A remainder of finding 5: until the scheduler's 9 s of settling time have passed, slots still change run at nearly every segment. | One slot alternated 7.6, 8.3, 9.6, 11.0, 12.2, 12.9 and 35.7 s after the last seek that gave its host a run. | Open. It is within the definition in docs/planner.md, but not within the audit's earlier one of 5 s, which was not relaxed. A shorter settling time may cost stalls and has not been measured. |

## The audit's own mistakes

- The first two checks reported thousands of wrong bytes. The references lacked the hosts' `simulated_byte_divisor`, and
  then one source file had been generated with another seed.
- 729 `last_copy_dropped`: a copy is dropped within milliseconds of its homes' confirmations, and the machines' clocks
  differed by about 10 ms. That comparison now has the same clock tolerance as the others.
- 201 `connection_failed` fell between a host's start and its `listen`, so an outage now ends when the host listens. One
  more was probably a connection that a restart had closed; the record could not tell, and now has `idle_since`.
- 2 `change_without_cause` were an expiry 70 s after the last statement. After an edge fails, the owner waits for its
  lease, as documented. The check allows that only for a viewing that has seen a fault.

## x264 on other processors

Every machine had the same processor (AMD EPYC, family 26, model 2, with AVX-512). So `playhead reference` also ran under
QEMU as a Haswell (AVX2), a Nehalem (SSE4.2) and `qemu64` (SSE3), which select other assembly in FFmpeg, x264 and libm.
All four gave the same bytes for 16 segments: video and audio of two H.264 films, one HEVC HDR10 film and one MPEG-4 film.
Emulation does not reproduce the approximate instructions in which Intel and AMD differ, so that comparison is still open.

## Reading the code

A seek was followed from `viewing_api` to `segment_store`, and matches the steps in docs/architecture.md. Searches for
repeated runs of lines, for functions without a caller outside tests, and for names in the docs that the code lacks found
nothing to change. No include points against the layering.

## An attempt at the open finding

Starting the scheduler's alternation limit 5 s after a wait begins, instead of 9 s, would match the audit. In virtual time,
six simultaneous opens on three slots then stall (`SixSimultaneousOpensSettleIntoLongTurnsWithoutStalls`), so the change
was not kept. A fix has to make the turns longer while buffers fill, not only count them earlier.

## A late discard

On two cores, the short audit once reported a job that was discarded with no recent cause. The job had been paused, and
the scheduler gave the job of a cancelled run 6 s to finish, while the audit allows 5 s for a statement's effects. That
timeout is now 4 s. The window in which a new wait may displace a stalled job had the same length, and is now 5 s.

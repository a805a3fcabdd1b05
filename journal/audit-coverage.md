# What the audit could not see

## The problem

[The audit](independent-review.md) had been extended to the library, revocation and links by an author of the product. It
left out upgrades, fair shares, real BitTorrent clients, x264 and power loss, and its last three runs had ended in a fault
of its own. Every check had a planted violation in a made-up history. That shows that a check can fire, not that a real run
can make it fire, so each was read again with that question.

## Checks that could hardly fail

| Check | Why | Now |
|---|---|---|
| A kept film is never evicted | The quota was 100 GB, so nothing was ever evicted. | Stores of 150 or 250 MB, with 20,000 to 47,000 evictions a run |
| `kept_film_lost` | It looked only at the last inventory, after the swarms had refilled every loss. Any host with a replaced disk, or with any damaged chunk, counted as a destroyed copy. | Each chunk's copies are replayed from the logs and all inventories, by the code that follows segments. |
| `source_state_wrong` | Only the last report was compared. | Every report |
| `kept_film_unreadable` | A read that ran out of time passed. | It fails. |
| A damaged file | Once damaged, a key was excused on that host for the rest of the run. | Until it is saved again |
| Revocation | A reply of 202 was never enforced. One refused connection excused every later refusal of that member. Probes asked only for playlists, and rarely just after the 5 s. | 202 is enforced unless its host fails at once. Half of the probes use the latest revocation, and they ask for media too. |
| The original link | Neither `Content-Range` nor `size_bytes` was compared, so a shortened file would have been read "whole". | Both are. |
| P5 | Remux workers were not counted, killed or paused. `starved` took their pool for one smaller than it is. | They are. |
| Audio and subtitles | Their bytes were compared, but a track that never came was ignored. | `track_starved` |
| P4 in steady playback | Each request of a link gave a possible expiry 60 to 78 s later, and any possible expiry exempted all hosts of the film. Even with only a link's last request, the viewings that faults had left behind did the same: 173 of 889 segments were judged in three runs. | An expiry exempts only once it has changed a run: 720 of 889. |
| P4 during faults | Any fault of an owner excused its films for 20 s, a damaged file included. A host has a fault about every 12 s. | See below. |

## How long a fault needs to excuse

The 1,074 changes of three runs that only a fault explained were sorted by cause and by the time since the last outage of
the owner or the viewing. All changes for an open or a statement came during the outage or within 3 s of its end, except
between the two sides of an upgrade from 0.1.0, which is a partition. The later ones were expired leases, moves off another
host that had a fault of its own, and lost segments. So the window is now 5 s, and only those causes keep 20 s. With about
125 faults in 240 s on six hosts, 27 to 41% of the films' time in the fault phase has no excuse that covers the whole film.

## Upgrades

| Question | Choice | Why |
|---|---|---|
| Which reference applies to a reply? | That of the profile in the viewing's id | Accepting either release's bytes would pass a viewing that mixes them. The film's description can change between the open and the query. |
| One key under two profiles | The store's log events now name the profile. An event of an earlier release matches any. | Without it, the eviction of an old segment looks like the loss of the new one. |
| What did the old release store? | A short film is saved in one rendition, loses its swarm, and is read throughout the upgrade. | Watched films move at their first missing segment, and take the evidence with them. |
| The old hosts' own defects | Their placement and removals are not judged. | 0.1.0 replaced runs for segments that it could not reach, and 0.2.0 may evict source. |

## Broken builds

| Defect | Result |
|---|---|
| No `fsync`, and one power loss | 669 `intact_segment_removed` |
| No run ever yields | **Nothing** at first. The greedy member's viewings are new, and so stop at 82% of the cores, which left established viewers their reserve. Only one viewer opened during the overload. With a new member every second: 7 `fair_share_denied` in 40 s, and none with the real build. |

## Rehearsals

Five runs on seven virtual machines each. The first three had 223,000 to 273,000 requests and 130 to 142 faults each. Bytes were
compared in only one of them, with x264.

| | Finding | Evidence | Fix |
|---|---|---|---|
| 29 | A revocation did not end a paced response of an original link. It was checked when a part was read, and the part then waited for its turn. Loopback clients are not paced, so no test saw it. | 5 bodies ended 6.1 to 10.7 s after the revocation, on a film of 10 kB/s | `759ada6` |
| 30 | A host that started on an empty disk just as etcd returned took etcd's revocations as complete, before its peers had written back those of the outage. | One revoked link served after 10 s | `1c178ed` |
| 31 | A heartbeat changed placement. The owner's host was saturated, and a renewal's age does not include its time in transit, so it arrived over 1 s from the clock. | 2 `change_without_cause`, with x264 on two cores | `a70d63e` |
| 32 | Throttling paused a nearly finished segment for which four admitted viewers were waiting. | They waited 19 s, and another host encoded it again. No promise covers it. | Not fixed |

The audit's own mistakes, corrected after review by someone else where a check was wrong:

- A 307 from a starting host counted as access that was served. It is a link's retryable refusal.
- The final read of a film that faults had destroyed blocked for longer than the hosts lived. It now has a timeout, and
  runs beside the requests for the stored segments.
- The greedy member played past the film's end, and got 42 replies of 400.
- `GET /v1/films/ID/activity` is 404 while a moved film is indexed again.
- A plain link's request did not count as revealing a lost segment.
- Under ThreadSanitizer on a loaded machine, an open was refused without a quorum, and its member's revocation later closed
  the viewing, whose key the client had never learned. In the same run, two held requests used up the final requests' timeout before every
  segment had been asked for.
- Finding 32 was first reported as `starved`, because all of a job's CPU time was credited to its end. Half now goes before
  its last read, if it was paused after that.

## The runs on `65d0679`

Seeds 4201 to 4203, each on seven virtual machines, with 240,000 to 288,000 requests and 130 to 143 faults, power losses among them. The two upgrades had no violation.

| | Finding | Evidence | Fix |
|---|---|---|---|
| 33 | A superseded playhead reached the owner 10.0 s after a partition of 15.6 s had healed. The owner had restarted and knew no later statement, so it created a run. The statement was the viewer's latest at the start of the partition. A first retransmission after 0.2 s puts TCP's seventh at 25.4 s, which fits, so a runner-up probably forwarded a batch from a connection that its sender had given up. No log shows the forwarding. | 1 `change_without_cause`, seed 4201 | Not fixed. Resetting an abandoned connection would discard its unsent data. |

The earlier window of 20 s would have excused it, and a fault is a cause under P4. The window of 5 s was derived from three
runs and was not widened afterwards, because the product can avoid this change.

In the upgrade from 0.2.0, a host that still ran that release evicted two source chunks, which is not judged. The x264 films were nearly all
saved by the quiet phase, so that run says little about steady playback; a rehearsal judged 99 segments with x264.

Under ThreadSanitizer with six runnable threads a core, the short audit once reported one wait as `starved` (2.1 s) and as
`fair_share_denied` (4.2 s). Calls between the hosts were timing out on loopback. It was not traced further.

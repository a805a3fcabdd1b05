# A busy link

## Problem

With each host's link capped at 300 Mbit/s, the warm p99 of an ordinary evening went from 0.35 to 0.9 s, and hosts
suspected each other falsely, which moved runs. Between machines the warm tail also had an unexplained step of 200 to 300 ms.

## What the link does

Two virtual machines, one sending 1 MiB replies on n connections with BBR, while another connection exchanged single bytes.
Round trips in ms, p50 / p90 / maximum, over 4 s:

| Bulk connections | No cap | Sender capped at 300 Mbit/s |
|---|---|---|
| 0 | 3.5 / 4.1 / 6.5 | 3.3 / 4.5 / 8.6 |
| 1 | 6.2 / 13 / 36 | 7.3 / 11 / 14 |
| 4 | 12 / 26 / 40 | 38 / 52 / 302 |
| 16 | 20 / 251 / 514 | 53 / 347 / 350 |
| 48 | 50 / 298 / 1,892 | 57 / 639 / 641 |

My guess had been a long queue. The queue ends at 50 ms; the rest is loss. A small message has no later packet to reveal
its loss, so it waits for TCP's retransmission timeout of at least 200 ms, and twice that after a second loss. That is the
step in the warm tail, and two such losses in a row are a suspicion. What matters is therefore how many transfers burst
at once, more than their order.

## Options

| Option | Verdict |
|---|---|
| `SO_PRIORITY` or DSCP marks | Not built. They help only if the bottleneck is the host's own queue, or a switch that is configured for them. |
| A host-wide controller of queueing delay, as in LEDBAT | Not built. The only signal that excludes viewers' home links is the round trip to other hosts, which a single host lacks. |
| A limit on concurrent responses to viewers | Not built. A viewer on a slow link holds its turn for seconds, so the limit would cap a host whose link is idle. |
| `SO_MAX_PACING_RATE` on run-ahead | Not built. BBR would take the paced rate for the path's, and the next seek on that connection would start at it. Timed writes mark the samples as limited by the application instead. |
| A third connection for urgent bulk replies | Not built. Each seek would pay for a cold connection more often. |
| **Pace run-ahead to viewers** | Chosen. Eight times the film's top bit rate, in writes of 128 KiB. A multiple of the *current* rendition's rate would hide the better renditions from a player that measures its throughput. |
| **Background replies between hosts take turns** | Chosen. One at a time on a host, so an urgent reply waits for at most one. Hosts read quickly, so here a turn works; it ends after 100 ms in case the caller is paused. |
| **A retransmission timeout of 20 ms between hosts** | Chosen. It needs Linux 6.15; earlier kernels keep 200 ms. |
| The same towards viewers | Measured, and dropped: no gain beyond the noise, and on a mobile link it would cause spurious timeouts. |

## Each change alone

`evening-library`, seed 4101, six two-core hosts with sleeping encoders and three client machines, all variants at the same
time on different machines, one run each. Warm waits in seconds, 249 a row, so the last column is the third longest.

| Variant | Link | p50 | p95 | p99 | Retransmitted packets, all hosts |
|---|---|---|---|---|---|
| None | 300 Mbit/s | 0.082 | 0.374 | 0.540 | 11,319 |
| Paced run-ahead | 300 Mbit/s | 0.057 | 0.199 | 0.345 | 6,788 |
| Turns | 300 Mbit/s | 0.072 | 0.265 | 0.476 | 9,163 |
| 20 ms timeout between hosts | 300 Mbit/s | 0.067 | 0.247 | 0.465 | 8,457 |
| All three, and idle connections kept for 4 minutes | 300 Mbit/s | 0.066 | 0.231 | 0.356 | 6,860 |
| The same, and 20 ms towards viewers | 300 Mbit/s | 0.061 | 0.189 | 0.253 | 8,165 |
| None | No cap | 0.025 | 0.053 | 0.090 | 1,278 |
| All three | No cap | 0.028 | 0.085 | 0.124 | 1,759 |
| The same, and 20 ms towards viewers | No cap | 0.027 | 0.064 | 0.110 | 4,073 |

Machines differ by up to a factor of two, so only pacing's gain is clearly beyond the noise, and without a cap nothing gains.
No host was suspected in any of these runs.

## Slowness is no failure

The detector used to count only pings. It now takes any reply as a sign of life, and allows sixteen mean round trips more
than its second of silence, up to 3 s. On an idle network that adds 50 ms to a detection. Requests *from* a host do not
count, because behind a one-way partition they keep arriving from a host that hears nothing.

A host reports a one-way link after 3 s of pings from a host that answers none. Gaps of up to 3 s used to count as one series, so a
host that was paused repeatedly for 2 s was told of such a link, and suspected a healthy peer. A gap of 1.5 s now starts a new series.
The cost is that a host that pings less often than that is not told.

## Turns that stopped under load

`evening-cold-source` with links of 300 Mbit/s still had 35 starved waits and 6 P4 violations, and stalled 9.2%. Half of the frozen
time was the delivery of segments that one owner had already made. It had three popular films in `source`, and sent each segment to
two replicas and an edge. Replication had no real priority:

- A turn ended after 100 ms, and a connection that had missed that took no more turns until it had drained. So turns stopped exactly
  when the link was full. The queue reached 64 MiB and the connection was closed.
- "Sent" meant "in the kernel's buffer", which holds megabytes.
- Copies shared a connection with the fetches that viewers waited for. Those timed out after 4 s and were sent again, and the owner
  took a timeout for a lost segment.

Background calls now have a connection of their own with `TCP_NOTSENT_LOWAT`, and a turn lasts up to 1 s. That exposed a priority
inversion: a playing viewer's fetch counted as background whatever its buffer, and so waited for 3 to 5 s behind the copies. It is
now an ordinary bulk call; the pace of the response to the viewer limits it already.

Seed 7101, six virtual machines, one run each. The second row also has the swarm's limit, and the third the [measured
cores](capacity.md).

| Version | Frozen during delivery, s | Starved; P4 | Fetches that timed out |
|---|---|---|---|
| Before | 559 | 35; 6 | over 640 |
| A third connection and longer turns | 231 | 0; 0 | 99 |
| Also playing viewers' fetches as bulk calls | 53 | 0; 0 | 0 |

The price is paid by replication: that owner's offers then time out, and its segments have one copy until the link has room.

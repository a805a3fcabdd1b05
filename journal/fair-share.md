# A fair share of the encoders

## Problem

Admission was first come, first served, and never looked at a run again. One viewing at rate 4 in 1080p, four scattered
viewings, or 200 abandoned ones made every other token get `over_capacity`. A film's cost was that of the host's recent
films, so two viewers of a 2160p source froze a host that showed 2.6 of 4 cores.

## How a run yields

| Option | Verdict |
|---|---|
| A fixed limit per member | Not built. It limits a club with one token on an idle fleet. |
| Cancel or move the run | Not built. Another member's statement, perhaps on another film, is no cause that concerns it (P4). |
| Weighted fair queueing of jobs | Not built. Half of the CPU is useless to a viewer: all would stall instead of one. |
| **Throttle it where it is** | It drops to the idle class and out of the load. The viewer's own next statement is a cause to place it anew. |

## Who yields

Equal shares of cores alone would let a new 360p viewing displace a member's only 1080p one, against the rule that playing
viewers keep playing. So only a member with more than one stream yields, and only while it has strictly more than the
claimant would; the largest share falls with each step, so two members cannot alternate. Shares per host would miss a member
with one run on each host, so the owner sums them over the hosts that it asked.

A run carries the demands of all playheads behind it, and dominated ones were dropped. Marking such runs as shared would
exempt every run that any other viewer will ever reach. Keeping one demand per member is quadratic in a crowd. A demand is
now dropped only behind one of its own member and rate, or behind two that are throttled separately.

## What a stricter test found

The steady-playback test used to pass if one viewer of eight played. It now requires each to play 18 of 20 s or to be refused
throughout. Four of its 80 cases failed with the first version of throttling:

| Cause | Fix |
|---|---|
| A run that had encoded 80 s ahead left the load, a new viewing took its cores, and the run came back | An active run stays active up to the longest run-ahead |
| With 3 of 4 cores usable, new viewings were admitted to 98% of the measured rate, and context switches took more than the rest | 90% of it; and a host throttles a run once 1.5 runs have been urgent on average for about 10 s |

The price shows in the bursts of [least-laxity](least-laxity.md) with 3.5 usable cores: 60 stalls instead of 127, but 100
frozen seconds instead of 44. The likely reason is that the modelled viewer ignores `available_renditions`, so the one who
yields stays frozen. With 4 cores nothing changed.

## The swarm's limit

In `evening-cold-source` (scaled, six hosts, seed 11, one run per row) the top film has 29 viewers on a swarm at 22 times the
bitrate. In the first two rows nearly all frozen time is on that film.

| Admission of `source` runs | Played seconds | Stall ratio |
|---|---|---|
| None | 11,688 | 5.2% |
| Up to the whole estimated throughput | 11,767 | 5.5% |
| **Up to 70% of it** | 11,730 | 4.0% |

Wrong guess: that the estimate was a usable limit. With the whole of it, all 29 opens were admitted. Even 70% is far from a
stall ratio of 1%. Not yet examined: how far the estimate exceeds the real throughput, and how much comes from the runs that
are not counted, which are those within 40 s of another and those whose viewer has not begun to play.

## Not solved

A member's surplus yields encoders but not the swarm: once admitted, its runs' bytes keep their deadlines.

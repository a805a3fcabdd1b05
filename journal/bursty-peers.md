# Scheduling for real clients

## Problem

The scheduler was tuned on simulated peers that send evenly and never choke. Against 38 libtorrent, 9 Transmission and
3 aria2 seeders at twice the bitrate, a seek took 3.7 s instead of 1.6 s, and a third of the playback after it was frozen.
The host rated that swarm at 3.4x.

## What the clients do

Read in the sources of libtorrent 2.0.8, Transmission 3.00 and aria2 1.36.

- **libtorrent.** A connection holds a quota, and tops it up to the larger of its send buffer and one second of its mean
  rate. The top-up comes from a shared bucket: at once if more than a second of the limit would be left there, else at a
  tick (0.5 s), and only when the whole amount is there. The bucket fills only at ticks at which somebody waits. So an
  idle connection gains nothing, and one that is used below the limit has about 1.5 s to spend. Unused quota is not lost.
  The send buffer takes 0.5 s of data or 10 KiB, which a cancel does not reach. Each packet in either direction costs 40
  bytes of the limit. Nagle's algorithm is on.
- **Transmission** reads its requests only every 0.5 s, moves all of them to its send buffer, and sends 0.5 s of its
  limit. It saves nothing.
- **aria2** sends a whole answer whenever its mean over 10 s is below the limit.

The old rate counted only the time in which a peer had a request, so credit looked like speed. The old queue was the
latency plus 1.5 times the worst pause, at that inflated rate: 2 to 3 s of bytes from before the seek.

## Instruments

- A model of the three limiters, TCP and a link in virtual time (`tests/unit/swarm/scheduling/model_peer.cpp`,
  `bench/scheduler_model.cpp`). Without any fitting it gave the old scheduler a p50 of 3.57 s and 36% stalls (real: 3.71 s,
  34%), and 1.96 s and 14% when limited by links (real: 2.0 s, 14%). Its one error was that aria2 sent its whole queue
  after one look at the rate. It then predicted 1.48 s for a new scheduler that took 1.50 s.
- The real swarm benchmark, seeds 1 to 10, with a line for every request, answer, choke and unchoke.

The floor is the summed limits after one round trip, 1.33 s at the median: the ticks of 50 clients have independent
phases. Saved credit beats it.

## Steps

Model, 2x, 96 to 192 seeks a row. Each row adds to the one before.

| Change | p50 | Stalls | Reported / true | Useful share of the limits |
|---|---|---|---|---|
| Old | 3.57 s | 36% | 1.95 | 0.88 |
| Rate over many pauses, with idle time; jitter adds at most 0.1 s to the queue; polling delay | 2.22 s | 0.6% | 1.02 | 0.93 |
| Pacing of bytes with slack | 1.55 s | 0.2% | 0.84 | 0.75 |
| The next segment is urgent in its last second | 1.55 s | 0.0% | 0.85 | 0.75 |
| Queue grows with the rest of the wait; rate frozen while paced; cancels | 1.37 s | 0.06% | 1.06 | 0.82 |

Real clients, 64 seeks each: 2.09 s without pacing and 1.50 s with it. Pacing lowered the bytes received from 95% to 88% of
the limits, with a seek every 12 s. In the model it is 88% for steady playback too. That is the price: prefetch from bursty
peers is about 7% slower.

## Each rule by itself

Change of the mean wait in ms when one rule is changed, 128 seeks a cell. The noise is about 20 ms. "Mix" is half
Transmission. The rows come from two versions close to the final one.

| Change | 2x | Links | 150 peers | Mix | 2 MiB | Outcome |
|---|---|---|---|---|---|---|
| No pacing | +683 | -28 | +675 | +763 | +724 | pacing kept |
| No pacing of peers with a polling delay | +263 | +9 | +238 | +278 | +228 | all are paced |
| Pacing from 6 s of slack, not 4 s | +109 | -6 | +224 | +124 | +150 | 4 s |
| No polling delay | +163 | +73 | +417 | +1646 | +423 | kept |
| Overdue after half of the worst pause | +281 | +44 | +456 | +696 | +1146 | 1.7 pauses |
| Queue does not grow with the rest of the wait | +74 | +25 | +80 | +98 | +61 | a fifth of it |
| Idle time never counts | +98 | +3 | +135 | +54 | +51 | two pauses count |
| Cancels to polling peers | -29 | -10 | -30 | -76 | -23 | kept |
| A second copy of every last byte on a bursty peer | -41 | -11 | +36 | +7 | -68 | not kept |
| Duplicating holes that block the encoder | +48 | +2 | +53 | +68 | +14 | not kept |
| Slow peers skip further by their jitter | +4 | -22 | -14 | +15 | -11 | not kept |
| Requests of 0.07 s, not 0.1 s | +9 | -27 | +10 | +15 | -30 | not kept |

No row moved even peers by more than 20 ms.

## Wrong guesses

- **Cancels.** I expected them to matter most. Cancelling every stale request made a seek 0.2 s slower, because libtorrent
  still sends what it has buffered and the freed window doubles the queue. A short queue leaves little to cancel.
- **A deep queue for bursty peers.** A queue of 0.6 to 1 s in the background raised stalls from 0.4% to 2 to 4%. A limiter
  keeps unused quota, so a queue of a round trip and 0.1 s loses nothing.
- **Only libtorrent gains from pacing.** Transmission saves no credit, yet its waits fell by 0.35 s: an unpaced window
  is a little larger than its burst, so some bytes always wait for a second one.
- **Charging the saved credit to the rate.** It made the estimate exact at 2x (0.94, the limits less overhead), but 0.54 to
  0.75 at 8x, where a wait ends before the credit does. Without it the estimate is 6% high at 2x and right at 8x, because
  too high an estimate leaves no credit and so corrects itself.
- **A long jitter memory for all.** An unmeasured slow peer is first assumed too fast, which looks like jitter. With 8 s
  of memory, the bytes in order after 0.8 s fell from 320 to 180 kB. The memory now grows only with the mean pause.
- **One choke means contention.** libtorrent chokes for a moment when it reassigns its slots, and that turned pacing off
  for the whole swarm (1.86 s instead of 1.47 s). The rule now counts seeds that have choked for 12 s.
- **Measuring while the estimate grows, and a memory that grows with the connection's age.** Neither gained 20 ms.

## Upload slots

16x, 7 other leechers that joined 20 s earlier, 4 slots. The fair share is 2x. Real clients; 160 to 200 seeks a row,
except about 55 in the first two. Rows with a letter are comparable only with the same letter.

| Version | p50 / p90 | Stalls | Median open |
|---|---|---|---|
| a: Old | 4.9 / 14.6 s | 27% | 29 s |
| a: New, but leaving the swarm after indexing | 3.7 / 12.5 s | 11% | 29 s |
| b: Staying in the swarm | 2.73 / 6.2 s | 8.3% | 8.4 s |
| b: And no pacing when contended (chosen) | 2.38 / 5.2 s | 8.8% | 6.2 s |
| b: And 0.5 s requests and a 1 s queue in the background | 2.74 / 5.1 s | 6.5% | 7.8 s |
| b: The same during waits too | 2.98 / 5.8 s | 8.1% | 5.6 s |
| c: As chosen | 2.47 / 4.7 s | 5.7% | 5.5 s |
| c: 16 KiB requests for 12 s after an unchoke | 2.36 / 5.1 s | 6.2% | 5.3 s |
| c: The same for 30 s | 2.40 / 5.0 s | 6.1% | 5.2 s |
| d: As chosen | 2.34 / 5.8 s | 6.4% | 6.3 s |
| d: And fetching the film's start while nobody watches (chosen) | 2.21 / 5.1 s | 4.8% | 4.4 s |

The traces show what is left. For the first 35 s the host holds about a quarter of the seeders, by their optimistic slots,
and gets 0.3 to 0.5 times the bitrate. It reaches 2x after about 140 s. It falls to 0.6 to 1x again whenever the fast
seeders rotate it out, which libtorrent does after 20 pieces and a minute. No order of requests plays without stalls below 1x.

A contended libtorrent gives a connection about its own mean rate again, so a new one needs 30 to 50 s to reach its fair
share. Large requests speed that up (in the model, an open of 7.4 s instead of 11.3 s), but on the real clients their
stale bytes cost as much as they gained.

Not tried, because they take other downloaders' share by deceiving the seeder: toggling interest or reconnecting to reset
the quota, several connections, and sending a seeder bytes that it did not ask for. Allowed-fast pieces are 5 of 11,444.

## Large pieces

**The stall after the first segment.** The release film with 2 MiB pieces at 2x and a tolerance of 15 s; real clients, 80
seeks a row. A piece takes 2.7 to 2.9 s, and the first one usually holds 2.67 s of playback, or only 1.33 s. The wait can
include the start of the second piece, which moves frozen time from a stall into the wait.

| Assumed piece time / its size at the rate; limit of the addition | p50 | Over 4 s | Stalls under 0.8 s | Longer stalls | Stall ratio |
|---|---|---|---|---|---|
| No addition | 2.78 s | 2 | 22 | 13 | 3.3% |
| 1.17; 0.6 s | 2.81 s | 2 | 23 | 13 | 3.1% |
| 1.25; 0.6 s | 2.86 s | 2 | 10 | 12 | 3.0% |
| 1.35; 0.7 s | 3.00 s | 2 | 1 | 13 | 2.7% |
| 1.25; 2 s, for waits of up to 5 s | 2.98 s | 12 | 13 | 0 | 0.2% |

I chose 1.3 and 0.6 s. The last row meets the stall target, but one seek in seven then breaks the 4 s promise, for the
same frozen time. It needs only `maximum_prebuffer_s` and `maximum_prebuffered_wait_s` changed. Pacing from 2 s of slack
instead of 4 s gave a p50 of 2.65 s and more stalls (4.3% against 3.7%). Playback that is urgent from 3 s of slack instead
of 1 s was worse in both.

**Peers that lack the last piece** idled for its whole download. Now its holders turn to it once the others alone can
finish the earlier pieces in time for the encoder. In the model (half of the peers with 60% of the pieces, 360 seeks) the
excess went from 0.30 to 0.28 s at the mean and from 0.94 to 0.86 s at p99; with seeders only it is 0.22 and 0.30 s, and
wandering rates alone make the p99 0.79 s. On `seek-release-exact` (366 waits) the p99 went from 1.56 to 1.08 s.

**Asking the tracker when a peer falls silent,** instead of 30 s later, left no clear mark: the excess p99 of
`seek-typical` went from 1.01 to 0.92 s, and that of `seek-release-exact` from 1.36 to 1.56 s. It stays, because a small
swarm has few other departures that would cause an announce.

## Before and after

Seeds 201 to 210, 320 seeks a cell, on the same machines; p50 / p99 and stalls.

| Swarm | Old | New | New, on simulated peers of the same kinds |
|---|---|---|---|
| 2x | 3.71 / 5.48 s, 33% | 1.50 / 2.39 s, 0.04% | 1.71 / 2.62 s, 0.02% |
| 2x, links | 1.95 / 3.07 s, 13% | 1.85 / 2.75 s, 0 | |
| 8x | 1.75 / 2.85 s, 0.3% | 0.74 / 1.01 s, 0 | |
| Busy | 3.79 / over 30 s, 22% | 2.17 / 7.27 s, 4.3% | 2.67 / over 30 s, 7.7% |
| Busy, leechers joined 170 s earlier | | 2.16 / 6.90 s, 2.9% | |

Split runs at full cost, old and new one after the other on the same machines, seeds 201 to 203: `seek-2x` 1.62 / 2.86 s
and 0.5% stalls, then 1.64 / 2.87 s and 0.02% (366 waits; the excess p99 rose from 0.63 to 0.82 s, and I did not isolate
why). `evening-peak` 0.83 s at p50 and 1.94 s at most, then 0.81 and 1.89 s (75 waits).

Six hosts with burning encoders on one eight-core machine doubled the excess p99 of the release workloads (2.0 s against
1.06 s with sleeping encoders). That measures the machine.

## Left open

- The first estimate of a peer that answers from credit is the assumed rate, 500 kB/s divided among the peers. In the model,
  a lone 10 kB/s libtorrent got 20 s of requests at once. Duplicates and cancels hide this in a large swarm. A slow start
  that bounds the outstanding bytes by those received would fix it, at some round trips per open.
- A contended aria2 sends one answer per turn, so small requests get almost none of its limit. Large ones should help the
  busy swarm with the other mix.

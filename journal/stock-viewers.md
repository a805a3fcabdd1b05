# Stock viewers in the simulator

## Problem

The checker takes its causes from the viewers' statements, and a stock player makes none. Taking the host's inferred statements instead
would excuse every mistake of the inference. So the simulated player records its own requests for playback as statements, and its probes as nothing.
A silence of 3 to 22 s is a cause too, because a host can notice a pause only by it. That is more lenient than for our own player.

Its connection is modelled by the rendition that the workload names, and adds no delay. A real limit would have added 1.2 s of transfer to each wait,
and made the two players incomparable.

## What the runs found

Seed 47001, scaled, half of the viewers stock, one run each.

| Change | `stray-probes` | `dithering` |
|---|---|---|
| At first | 28 violations | 325 violations, 66 repositions |
| A probe waits for two entries' silence; after two stray requests, a jump waits like a probe for 10 s | 0 | 373 violations, 73 repositions |
| Saved stray requests renew that; a probe of the buffer that a jump has left is no seek | Not run | 1 violation, 1 reposition |
| The suspicion lasts 5 s | 0 | 0 violations, 1 reposition |

A player with a full buffer often fetches two segments every 4 s, so one entry's silence did not show that a probe was a switch.

No host can tell the first stray request from a seek, and a seek must not wait. So the policy learns from returns to the previous stream. It needs two, because a
viewer who seeks and at once goes back makes one. The remaining violation of the third row was the price: a real seek 12 s after the last stray request waited 3.8 s.
A real seek while stray requests go on still does.

Two failures were the simulator's. `evening-library` starved stock viewers for minutes, because the benchmark stores only the source that the
named rendition lacks. And it compared a link's playlist of keyframe intervals with the segments' timeline. One `seek-storm` run of each player
was discarded because the shared machine's disk stopped responding: 128 violations with stock viewers, and 226 without.

The policy was tuned on that one seed, so three new ones were run afterwards without a change: [24 runs](../docs/simulator.md#the-player-and-the-encoder), no violation.
One seed of `seek-storm` stalled for 5.4 s in all with our own player, and for 1.1 s with stock viewers. In `evening-library` the stock runs made half the
encoder work; in the first seed they made 7,364 segments of `source` against 1,686.

## Stray requests in `source`

Once kept films played `source`, one of three new seeds of `dithering` had 27 violations. An entry of `source` is a keyframe interval of up to 10 s, and the policy saw a
stream continue only at its next entry. So it missed the returns from stray requests, took the stray stream for playback, and followed three probes as seeks. A further segment of the same interval now
counts as the stream continuing. It refuses only probes: a real switch can arrive while the response for an interval is still requesting its segments.

`evening-premiere` showed a gap in the checker instead. A playhead follows saved segments of another rendition after up to 10 s, and the checker allowed 2 s. It now accepts one late change for each switch.

## At full cost on 12 machines

| Finding in `evening-premiere` | Cause | Change |
|---|---|---|
| A skip in `source` waited 2.8 s | It went back into what the link had read, so it did not count as a seek, and queued behind full buffers | Only the latest interval continues a stream |
| A switch was held for 3.1 s | It replaced a request sent 43 ms before, and so looked like a probe | An abandoned request is no longer reported. If the response has left by then, nothing tells the two apart, and the checker accepts the delay |
| By reading: a hop could be held for 3 s | The promise allows 2 s beside an idle encoder | 1.5 s. The hopping players of the unit tests start the encoder exactly as often as before |
| A seek in 720p waited 3.3 s | The simulated player fetched from the keyframe of `source`, its limit, although it was playing a transcode | It begins where its current rendition does, as real players do |

A delay of 1.5 s for the second case let a probe through, because a player with a full buffer makes its next request after 2 s.

## On 1,000 scaled hosts

Twelve runs of 2160p HDR were split "without a cause". Their stock players stalled for 0.1 to 0.4 s at each segment, or gained as much. The host and the checker each call a deviation of over 1 s a change,
but from different requests, so they crossed that limit at different times. The checker now keeps the clock of every request that no later one has deviated from, and accepts a change that names the player for 2 s after one of
them is left. Recording the stalls as causes would have missed the player that read ahead.

Scaling turns a link's ladder upside down. In a run of 18 hosts, the stock viewers of H.264 films requested only `source`, 37,417 times, because every transcode declared more. So no scaled run shows the overload after a lost site.

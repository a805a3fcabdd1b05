# Splitting a run over hosts

## The problem

A four-core Xeon made 1080p from 2160p HDR at 0.8 of real time: 4.6 core-seconds per film second, half of it decoding. No setting of
x264 closes that gap, and an SDR display gets exactly this transcode. Segments are independent, so several hosts can share one viewer.

## Options

None of the first three was built; they were rejected on reading the planner.

| Option | Why not |
|---|---|
| One short run for each keyframe interval | Created at once, a seek makes 1,500 runs. Created as they become due, placement changes without a statement. Each would count with its full load, and five would be due at a time |
| Overlapping runs as equals in the run table | Every lookup assumes disjoint ranges. Refusal, throttling, crash trials and adoption would each need a rule for a run's siblings |
| Splitting each segment's frames | 1.2 to 2.8 times the CPU, because every host repeats the pre-roll, and the bytes would change |
| **One run with best-effort parts** | Chosen |

An encoder host already makes only the segments that its plan lists as missing. So a part is an ordinary run with a filtered list and a share
of the load, and the host needed no change but that share. Whatever goes wrong with a part, its stripes return to the run, which keeps all
the rules for failures.

## Stripes

Whole keyframe intervals from the start would stall. By calculation, at 0.8 of real time the second segment arrives 0.5 s late, and an
interval of 10 s has five. So stripe `j` of `n` hosts has at most `1 + j / (n - 1)` segments. The early ones pay for pre-roll, 0.31 s for each
second, while the other hosts have nothing else to do. Later ones end at seek points.

A stripe has at least three segments, because only a successor measures the cost. With keyframes every 2 s, none would have.

## Causes

A cost that turns out too high is no statement, so it cannot move anything under P4. A cause named "cost" would have excused any change
at any time, and no checker could have tested it. The viewer's stall is a statement, so one stall is the price of a wrong estimate. That
made the nominal cost matter: it got a term for decoding, by codec and size.

The log lists a part's stripes, about 4 kB for a two-hour film, so that the checkers need none of the planner's code. A host must keep to its
stripes and skip none of them, and a run may go back only for those of a cancelled part.

## Results

In virtual time, with 3 core-seconds per film second and 2.4 cores for an encoder: one host stalls more than five times in two minutes. Two
do not stall in five minutes, make no segment twice, and survive the loss of either host when another is free.

Three simulated runs of six real hosts, with two viewers at triple speed, seeks and, in two of them, a killed host and encoder, created 14 parts and had no violation.

`bench/costly_film.py` plays two minutes with x264 on hosts that have cores of their own. In one run on three hosts of four EPYC cores, the
viewer waited 4.04 s for 1080p and never stalled. Two hosts encoded, for 549 core-seconds, and the sampled segments equalled the reference.
A later run, beside other load, waited 4.57 s and never stalled either. Three hosts encoded, for 792 core-seconds.

## What went wrong

- At first the run had to be admitted whole before it was split, which needs a nearly idle host. In the evening there is none.
- Each part counted as a stream of its member, who would have yielded as if greedy. Loads now carry their share.
- A part that was throttled after the viewer had begun to wait was never replaced, because no further statement came.
- A test that raised the cost before the hosts had loaded the index never split. The model derives the picture's size from that cost, so the hosts
  measured a factor of 1 against a nominal cost that the owner did not have. The test was wrong, not the planner.

## Costs

A run just above the limit takes room on two hosts. With two one-core hosts and a cost of 1.01, a second viewer is refused, where
before each had a host and both were just too slow. A segment that crashes a part's encoder can take a fourth crash to count as damaged.

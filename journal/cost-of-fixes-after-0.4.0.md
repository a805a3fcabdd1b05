# What the fixes after 0.4.0 cost a viewer

Commit 2da5d465 against b5fc13ab, alternating three times with the seeds 864210, 864220 and 864230, on a 32-core AMD EPYC that ran nothing else. The parts
ran at once, each on five cores of its own, with one disk. Milliseconds, as p50 / the slowest 1% or the maximum, for runs 1; 2; 3:

| Wait | Samples a run | 0.4.0 | After the fixes |
|---|---|---|---|
| API, cold 720p, first byte | 102 | 152 / 471; 145 / 484; 162 / 523 | 166 / 495; 176 / 527; 161 / 507 |
| The same, last byte | 102 | 290 / 632; 288 / 653; 276 / 691 | 311 / 666; 311 / 703; 294 / 672 |
| API, `source`, last byte | 102 | 39 / 68; 39 / 63; 40 / 65 | 41 / 69; 43 / 76; 42 / 74 |
| The page's seek in Chromium, at 20 Mbit/s and 40 ms (`bench/last_mile.py seeks`) | 34 | 393 / 600; 361 / 564; 408 / 640 | 379 / 637; 361 / 696; 425 / 648 |
| A link's start in mpv (`bench/link_waits.py`) | 5 | 750 / 750; 760 / 770; 750 / 770 | 750 / 760; 750 / 780; 750 / 760 |
| A link's seek in mpv | 20 | 700 / 1,710; 900 / 1,990; 960 / 2,050 | 710 / 1,700; 850 / 1,940; 940 / 1,970 |

**The median of a cold transcode's last byte is 7 to 8% higher in all three pairs, and the cause is unknown.** The virtual machine waited 2 to 14 s for its
hypervisor in those runs, against under 0.5 s in the others, so the code is neither shown nor excluded. The decoder's handling of labels is the first
suspect ([SG1](bugs/sg1-hlg-ladder-flickers.md)). The 12 segments that each run compared equalled the reference.

The page's open, which [now reads the position](bugs/wl2-page-starts-from-outdated-list.md), was not timed: `bench/last_mile.py opens` fails on both commits. By reading,
it sets the position under the browser's key of version 1, which the page's own key of version 2 then hides.

# Worker processes

## Problem

Encoders must be separate processes, because they parse untrusted bytes and the budget is counted in processes. What
that boundary costs is added to each cold wait: starting, opening the film, moving bytes, and freeing a busy slot.

All figures are from the real producer and worker with an in-memory source behind a simulated link of 0.1 to 1 ms each
way, on four cores of a machine that was also compiling. The x264 film is 12 s of 1080p; the simulated one has an index
of 3,600 segments.

## Warm workers

Milliseconds from job start to the worker's first read, median / p95, without the modelled start cost:

| Worker | Samples | Simulated | x264 |
|---|---|---|---|
| New process | 10 | 73 / 99 | 81 / 86 |
| Running, film not open | 40 | 4.5 / 5.7 | 3.1 / 36 |
| Running, film open | 40 | 0.18 / 0.22 | 2.4 / 18 |

Prestarting gains about 70 ms, and keeping the film open up to 4 ms more. The host requests the source range before the
worker asks for it, so neither delays the download once a worker exists. The price is memory: an idle worker had 11 MB of
private pages with the simulated back end, and 61 MB after x264 jobs that were cancelled at their first read.
`encoder.prestart_workers` is there for runs with thousands of hosts on one machine.

## Transport

Shared memory was the obvious candidate, and was not built. A whole job with no modelled cost, 830 kB in and 1.28 MB out
through the socket pair, takes 5.1 and 6.0 ms (medians of two runs of 20), including the source call, hashing and output
generation. That bounds the gain at under 1% of a cold wait. A copy is also safer: a worker cannot change an output after
the host has checksummed it.

## From the last source byte to saved

The whole proxy on one host with a real disk, 50 simulated peers at twice the bitrate, a hybrid torrent and the 1080p
encoder in `sleep` mode. Milliseconds, median / maximum of 20 cold seeks:

| Stage | Time |
|---|---|
| Seek sent, to `segment_begun` | 5 / 10 |
| Last read, to `segment_encoded` (the modelled work of the remaining frames) | 45 / 246 |
| To `segment_verified` | 4 / 14 |
| To `segment_saved` | 5 / 9 |

The median wait was 1.63 s, nearly all of it download, so these stages were not tuned further.

## Cancellation and pausing

| Method | Slot usable after, median / maximum |
|---|---|
| Kill and restart | 73 to 81 ms (above), and the open films are lost |
| Message, polled with each progress report; simulated | 5 / 14 ms (80 samples) |
| The same; x264 | 23 and 27 / 128 ms (two runs of 38) |

The message is used, and killing is the fallback after 0.5 s. Pausing uses SIGSTOP, because a cooperative pause could not
stop x264's own threads.

## Accuracy of the simulated encoder

Burning 1080p segments used 100.8% of the modelled CPU time, and took 17 and 19 ms longer than the model's time on four
idle cores (medians of two runs of 20; the worst was 290 ms), transport included. The four threads decrement one shared
counter per frame, so a preempted thread does not hold back the frame. The model does not say whether start and pre-roll
are parallel. They are serial here, which is the slower reading.

## Sandbox

Landlock in Debian 12's kernel covers files but not sockets, so the workers use a seccomp allowlist. Denied calls return
ENOSYS instead of killing, which lets glibc fall back from `clone3` and from reading `/sys`.

The first allowlist passed under ThreadSanitizer and failed under UBSan with "invalid vptr" on valid objects: that check
probes memory by writing it to a pipe. `pipe2` and `close` are now allowed, under a descriptor limit. The memory limit is
relative to the size at start, so it needs no exception for the sanitizers' shadow memory.

# Serving saved segments

## Problem

Saved segments should be served at 70% of nginx's throughput, and no damaged byte may be sent. nginx uses sendfile and
never touches the bytes.

## Why not sendfile from the store

Hashing a mapping of the file and then calling sendfile would need no copy. But the socket refers to the file's pages until
the client has them, so a write to the file after the check reaches the viewer, as does a page that is evicted and read
again from a bad disk. A truncated file would raise SIGBUS. So the store reads a private copy, hashes that copy and sends it.
A request then costs one copy more than in nginx if the segment is in the cache, and two copies and a hash more if not.

Debian's libxxhash exports AVX2 and AVX-512 code only under the names in `xxh_x86dispatch.h`, so the checksum includes that
header.

## What was tried

Segments of 0.7 MB, chosen uniformly, 32 connections, one core for the server and one for wrk, a 64 MB cache. Each cell is
the median of 5 alternating runs of 1 s: requests per second, and the server's CPU per request. The machine, a 32-core AMD
EPYC virtual machine, was overloaded by other work, and runs of one variant differed by up to a factor of 1.9.

| Variant | 30 segments | 300 segments | Peak RSS |
|---|---|---|---|
| nginx | 1,339; 412 µs | 1,571; 382 µs | |
| **Cache every read (chosen)** | 1,390; 443 µs | 1,181; 735 µs | 109 MB |
| Cache a segment only at its fourth recent read | 1,453; 451 µs | 888; 966 µs | 88 MB |
| The same, and malloc keeps 16 MB instead of trimming | 1,412; 439 µs | 1,164; 694 µs | 132 MB |
| The same, and sendfile from a verified copy in a memfd | 929; 549 µs | 941; 772 µs | 144 MB |

- Caching less was meant to keep buffers in the CPU's cache. It was slower, and the row after it shows why: malloc returned
  the freed buffers to the kernel, and each read faulted them in again.
- The memfd was meant to remove the last copy. A profile showed per-page lookups in its place. In an earlier run with
  two server cores it gave 6,900 to 8,900 requests a second against 7,700 to 8,000 without. Both ideas are in commit 1c338e6.
- With every read cached, the malloc settings gave 2,023 against 1,897 requests a second for 26 MB more, and were dropped.

## Result

`bench/serve_throughput.py --duration-s 3`, with four cores for the server and four for wrk, and a 48 MB cache:

| Working set | nginx, requests/s | Proxy, requests/s | Ratio of medians |
|---|---|---|---|
| 30 segments, within the cache | 8,108; 7,028; 7,348 | 4,750; 5,145; 4,284 | 65% |
| 600 segments | 7,970; 7,711; 7,636 | 1,769; 2,022; 1,927 | 25% |

Peak RSS was 98 MB. The target is missed here, although the one-core ratios above are 104% and 75%. A request passes
between an I/O thread, the loop and, outside the cache, a disk thread. On four cores those threads often sleep, and the
overcommitted hypervisor took about 35% of those cores' time as steal; the proxy used only 1.6 to 2.1 of them. By CPU per request
on four cores, it reaches 92% of nginx within the cache (409 against 376 µs) and 43% outside it (822 against 353 µs). So
70% outside the cache needs sendfile from the store, and we keep the guarantee instead. The lower figure is 1.3 GB/s, a
hundred times what a host's 20 viewers need.

## Restart with a full store

Reads do not wait for the list of segments: it loads in the background, and a film that a request names is loaded out of
turn. With 200,000 segments and a warm page cache, `bench/store_restart.py` got the first segment 0.18, 0.12 and 0.18 s after
starting the process. The list was complete after 1.5 to 1.8 s, and the RSS was 47 MB.

## Other allocators

In a profile of the loop, malloc took 15% of the time and nothing else stood out. One run each on the busy machine, with the
allocator preloaded into both servers; the ratio to nginx within and outside the cache, and peak RSS:

| glibc | tcmalloc | jemalloc |
|---|---|---|
| 49%, 30%, 97 MB | 66%, 35%, 88 MB | 54%, 31%, 126 MB |

The differences were within that machine's noise, and none came near 70% outside the cache, so glibc stayed at first. On an idle
machine it gave 85% and 39%.

## CPU time per request

Rates on a shared machine hid what CPU time shows. With 600 segments on four Xeon cores the event loop was saturated, and a tenth of the
process's time went to faulting in the pages that glibc had just trimmed. 48 blocking threads took turns, so each read began on a cold thread with an
arena of its own. Microseconds per request, two runs of 4 s each, at a load average of 40 to 110:

| Change | Process | Event loop | Threads | Peak RSS |
|---|---|---|---|---|
| None | 627, 695 | 143, 148 | 53 | 155 MB |
| glibc, with higher trim and mmap thresholds and a larger thread cache | 540, 596 | 117, 127 | 53 | 284 MB |
| jemalloc | 539, 581 | 120, 117 | 53 | 187 MB |
| **tcmalloc** | 517, 538 | 104, 104 | 53 | 107 MB |
| **The same, with threads on demand, and a file cached only at its second read** | 401, 370; under `perf` 522, 539 | 89, 78 | 19 | 119 MB |

The last two changes were not timed apart. Caching less had been slower with glibc, for the reason above.

What remains is 32% in `sendmsg`, a quarter of it the kernel zeroing the socket's pages, 19% in `pread`, 6% in the checksum, and a flat 35% in
coroutines, strings and the allocator. `vmsplice` would send the private copy without a second one, but nothing tells when a local client has read
those pages, so the buffer could never be reused safely. It was not built.

On idle EPYC cores, in three alternating runs of `bench/serve_throughput.py --duration-s 3 --repeats 2`, 600 segments were served at 44, 49 and 47% of nginx's rate, against
29, 34 and 33% at fd916d25. That misses half. 30 segments went from 64-76% to 76-79%, and the peak RSS from 147-166 MB to 135.

## After the changes to the loop

With [the cheaper suspension and path](proxy-cpu.md#scaled-hosts), and a read that spawns no task, the flat part fell from 35 to 26% of the profile. `sendmsg` has 37%,
`pread` 23% and the checksum 6%. A buffer aligned to the page made `pread` no faster on a Xeon (89 to 117 µs for 0.7 MB, against 93 to 107), and nor did one that
stays in the processor's cache: the copy is bound by reading the page cache.

I expected that to pass half of nginx's rate. Three runs on an EPYC gave 35 to 36%, and 53 to 67% within the cache, both below the earlier runs. That machine had 12 other cores
encoding, and no earlier build ran beside it, so a regression is not excluded. By the profile, the two copies, the zeroing and the hash alone take 1.5 to 2 times nginx's CPU time.

## No regression

On an idle 32-core EPYC, three alternating runs gave 45, 46 and 45% for fd623264, and 45, 43 and 47% for 652ce5af. So the 35% came from the other load.

## The read on the sending thread

A profile had half of the time in `sendmsg`, whose copy took 1.7 times as long as that of `pread`. One thread that reads, hashes and sends 704 KiB over loopback showed why.
Its CPU time in µs, three runs of 1,000 sends on a busy EPYC:

| Variant | Read and hash | Send |
|---|---|---|
| `sendfile`, as nginx | 0 | 127 to 149 |
| One buffer, sent right after its read | 58 to 64 | 117 to 138 |
| The same, 24 bytes off alignment | 54 to 63 | 112 to 160 |
| 32 buffers, each sent 16 reads later, as in the proxy | 85 to 100 | 187 to 266 |
| `vmsplice` from those buffers, which is unsafe | 92 to 99 | 164 to 187 |
| `vmsplice` from fresh pages | 460 to 520 | 124 to 155 |
| `MSG_ZEROCOPY`, which copies on loopback | 91 to 104 | 429 to 470 |

So a copy from the core's own cache costs no more than `sendfile`, and the limit with a checksum is about 70% of nginx's rate. The proxy lost the cache because a disk thread read the bytes, and they then queued
at the loop and at an HTTP thread.

Now the loop opens the file with `RESOLVE_CACHED` and asks `mincore`. If the kernel has all of it, the response carries the descriptor, and the HTTP thread reads with `RWF_NOWAIT`, verifies its private copy and sends it. Any
failure repeats the request on the old path, which alone handles damage. Without the probe, each miss would pay for the generation's round trip twice, or read the disk after it instead of during it.
`cachestat` needs Linux 6.5, and a read with `RWF_NOWAIT` starts read-ahead, which can block on a hung disk.

Tried on two cores at a load of 150 to 300, as the proxy's CPU time per request in µs. Equal builds differed by 15%.

| Change | Without | With | Verdict |
|---|---|---|---|
| Huge pages for the heap (3 runs) | 411 to 445 | 372 to 443 | Dropped |
| No `TCP_NOTSENT_LOWAT`, on the old path (3) | 411 to 445 | 419 to 438 | Nothing: the bytes were cold anyway |
| The read on the sending thread (3) | 357 to 419 | 322 to 377 | Kept |
| And one buffer for each thread (mean of 6) | 411 | 417 | Dropped |
| And one call for the whole body (mean of 6) | 407 | 383 | Kept. The body's reservation covers the kernel's copy until it has drained |

Both kept changes together, on two cores at a load of 100: 3,390 to 4,170 requests a second without, and 3,970 to 5,110 with (three alternating runs of two samples), a gain of 19%. In five further pairs, a request took 335 to 406 µs
against 291 to 363, and 189 to 266 in nginx. That gain would turn the idle machine's 45% into about 54%, which was not measured. What stands in the way of the limit of 70% is the event loop, with a fifth of the time, in which
only the allocator has over 5%.

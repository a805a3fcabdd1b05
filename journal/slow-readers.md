# Slow readers

## Problem

900 clients each pipelined eight requests for saved 720p segments and read nothing. The kernel accepted up to 4 MB per
socket, so the host read, checksummed and copied 3.5 GB that nobody would receive, and other viewers queued behind that.

## Options

| Option | Verdict |
|---|---|
| Cap `SO_SNDBUF` | Not built. It also caps the bytes in flight: 256 KiB allow 14 Mbit/s at 150 ms. |
| A limit of connections per viewing or member | Not built. A club may share one token, and viewings are free to open. |
| **`TCP_NOTSENT_LOWAT` of 128 KiB** | The kernel takes only what the client's window admits, plus that much. |
| **A budget of 256 MiB for responses in progress** | Each stalled response pins its segment in the process. Beyond the budget the oldest is reset, so a client that reads at a playable rate is never the victim of idle ones. An orderly close would leave the unsent bytes in the kernel. |

One host on three cores. Another viewing fetches 20 saved segments just after the 900 have connected:

| Version | Runs | Slowest fetch | Socket memory | Resident memory |
|---|---|---|---|---|
| Before | 1 | 4.28 s | 3,547 MB | 353 MB |
| Both changes | 2 | 0.11 s, 0.18 s | 69 MB | 188 MB |

Three seconds later the slowest fetch took at most 0.014 s in every run. What remains is the burst of 900 first responses.

## Slow readers that do read

The budget's argument was wrong. It assumed that only idle clients are old, but 256 MiB are about 380 segments of 720p, and a host with
that many viewers on slow lines reset the oldest for each new one. A plain link's player skips the rest of such a response.

| Option | Verdict |
|---|---|
| A larger budget | No bound on memory is left: 8,192 connections may each hold a segment of 15 MB. |
| Let a new response wait for room | A paused player holds its response for up to a day, so a few hundred would stop the host. |
| Send from the segment's file | The edge has no file of a segment that another host stores or remuxes on request. |
| Move the oldest response to a file at the limit | It frees nothing for a stream, whose producer still holds the part and the next one. |
| **Beyond the budget, a new body goes to a nameless file and is mapped from there** | Chosen. Every holder of the bytes then holds the mapping, and the count ends with the last reference. A buffer that many responses share counts once. |

3,000 clients request a segment of 700 kB, read its header, and read the rest only after all have begun. The segment cache is off, so each
response has its own buffer. One run each, on four cores at a load average of 80:

| Version | Finished | Anonymous memory | CPU | Another viewer's fetch meanwhile, p50 / maximum of 50 |
|---|---|---|---|---|
| Budget only | 382 | 298 MB | 2.9 s | 4 / 14 ms |
| With files | 3,000 | 317 MB | 7.6 s | 6 / 17 ms |

So a response beyond the budget costs about 2.6 ms of CPU per MB. The oldest is still reset beyond 16 GB, or if the disk is full.

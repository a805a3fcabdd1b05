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

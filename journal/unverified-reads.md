# Encoding ahead of verification

## Problem

A v1 piece verifies only whole. An encoder that waits for verified bytes is idle while a piece downloads, and then has
that piece's frames to encode while the swarm has nothing left to do for the viewer. Feeding it unverified bytes removes
that, but a corrupt peer can then reach the output, the decoder's state and the verdict `source_damaged`.

## Gain

Real worker and producer, simulated 1080p encoder in `sleep` mode on four cores, segments of 833 kB, and a scripted
source that delivers the needed pieces in order at twice the bitrate. Seconds from job start to published, median /
maximum of 20 segments:

| Verification unit | Download alone | Verified reads only | Unverified reads |
|---|---|---|---|
| 16 KiB | 1.02 / 1.02 | 1.04 / 1.19 | 1.04 / 1.19 |
| 256 KiB | 1.26 / 1.57 | 1.47 / 1.70 | 1.26 / 1.58 |
| 1 MiB | 2.52 / 2.52 | 2.89 / 3.47 | 2.52 / 2.52 |

With large pieces the encode disappears behind the download. With per-block verification there is nothing to gain,
provided that the block hashes are there before the blocks. `encoder.verified_reads_only` keeps the other design.

The whole proxy gains more than the scripted source suggests. With 50 simulated peers at twice the bitrate and v1 pieces
of 1 MiB, 20 consecutive cold seeks (one run each, `sleep` mode) waited 3.70 / 5.25 s with verified reads only, and
2.91 / 4.57 s with unverified reads. Only the `earliest-finish` scheduler supplies unverified bytes.

## What has to be verified

These options were decided by argument; only the last was built.

| Option | Objection |
|---|---|
| Ask the swarm whether a piece failed its hash during the job | A new owner does not know, and neither does a swarm that has replaced a block before hashing |
| Push the range to the worker, and verify all that was pushed | An interpolated range can end in a piece that the decoder never needs, and the viewer would wait for that piece |
| Push, and let the worker report what it used | A worker that crashed reports nothing, and it needs a cache that must be invalidated too |
| **The worker pulls, and the host keeps a checksum of each unverified slice that it hands over** | One round trip per read, which is cheap (`worker-processes.md`) |

Receipts describe bytes and not a download, so any host that has the pieces can check them. That is why a job survives
an owner takeover.

## Decoder state

The slot starts segment N+1 while N awaits verification, and the decoder keeps N's reference frames.

- Closing the film after every unverified job would pay the pre-roll on each segment whenever the swarm is the
  bottleneck, which is when it hurts most.
- The first design made N+1 wait for N's verdict. It has a priority inversion: when N's viewer leaves, N's verification
  is demoted, and N+1 would wait on speculative demand.
- So N+1 inherits N's outstanding receipts and verifies them at its own urgency. Any other job makes the worker close
  the film first.

Disabling inheritance and closing makes three tests fail, two of them with wrong x264 bytes. Those two needed a second
attempt. The first inverted 40 bytes, expecting the decoder to conceal them, but the back end rejects detected damage
and drops its decoder, so that test could not have shown stale state. The tests now search for a single bit whose
inversion decodes without an error and changes the next segment.

## Failures

A decode error, crash or hang is held until the receipts are checked. Only on verified bytes does it count against the
source. SIGKILL and SIGTERM from another process never count, or three kills by an operator would condemn a segment.

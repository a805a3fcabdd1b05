# Encrypting the calls between hosts

## Problem

A fleet in several sites sends segments, source chunks, torrents with passkeys and members' names over links that its
operator does not own. The WebSocket connections were authenticated once, at their start, and never encrypted.

## Options

| Option | Verdict |
|---|---|
| Certificates from a fleet CA | Expiry, distribution and clocks to manage, for no gain: every host has the secret anyway |
| TLS from the first byte on the HTTP port | Two round trips instead of three, but the HTTP server must guess the protocol, and a refusal cannot name its cause. The simulator's and the tests' relays also read the caller's name from the first request |
| `asio::ssl::stream` below the WebSocket | Not built. By its source, it passes each record through a BIO pair and a 17 kB buffer, sends each with its own system call, and keeps four such buffers for an idle connection. The WebSocket would still mask every byte |
| An HTTP upgrade, then TLS 1.3 with a pre-shared key, then frames with a size prefix | Chosen. Three round trips, as before |

The key derives from the secret and both hosts' names, so the handshake also authenticates the plaintext headers that matter.
The offer carries a token. It can be replayed by whoever has seen it, but it keeps strangers from reaching the handshake on
the event loop, selects the secret during a rotation, and gives a host with the wrong secret a clear refusal.

The previous release refuses the offer with its challenge, and the caller continues in plaintext. To prevent a downgrade, the
caller marks its nonce, which the old handshake already signs and an old callee ignores. A new callee refuses that mark.
`plaintext_transport` and the challenge can be deleted in the next release.

## Cost

`build/bench/rpc-benchmark`: the CPU time of both ends together, on loopback, in microseconds. Three alternating runs on a busy
EPYC, whose AES-128-GCM runs at 3.9 GB/s with OpenSSL 3.0.

| | WebSocket | TLS |
|---|---|---|
| A connection with one call (mean of 300) | 840 to 1,080 | 1,170 to 1,480 |
| A small call (20,000) | 27 to 29 | 38 to 45 |
| A reply of 1 MB (2,000) | 310 to 340 | 1,210 to 1,810 |

The cipher's floor for both ends is 510 µs a megabyte. One end of a full link of 1 Gbit/s takes about 8% of a core, up from 2%.

## What went wrong

- `SSL_VERIFY_PEER` is needed in the client, which would otherwise accept any certificate in place of the key. In the shared
  context it also applied to the server, which then closed every connection. The test of a wrong key passed meanwhile, because
  every key failed; it now also connects with the right one.
- A connection first cost 6,100 to 6,900 µs. The machine's OpenSSL configuration preferred P-384, which 3.0 computes with generic
  big numbers. Naming X25519 alone removed five sixths of that.

# A link's holds and nginx's timeouts

## Problem

nginx has one timeout for a response's header and its body. At 8 s it leaves a hung host in time, but cuts a body that waits for the swarm. At 24 h it
lets the body wait, but never leaves a hung host. The configuration chose between them by User-Agent, and each choice had its bug.

## Design

A live host is never silent for longer than a hold. A header is a redirect, and an MP4 body gets a `free` box. The box within an interval has the size of
nginx's buffer, because buffering stays on there: it keeps a crash from cutting a slow player's response.

The film's own file cannot be padded. These options were reasoned through, and only the last was built.

| Option | Verdict |
|---|---|
| Hold back some bytes, and send one after each hold | A request after a seek has no byte to hold back |
| Leading zeros in a chunk's size, which nginx reads and does not pass on | The player would lose `Content-Length` |
| No timeout for VLC | It would no longer survive a hung host |
| nginx follows the 307s | It allows ten internal redirects |
| `X-Accel-Redirect` to a location without a timeout, at the host that sent it | Chosen |

nginx announces that location with the header `Playhead-Read-Timeout`, so another load balancer, or the previous configuration, sees no change.
The configuration no longer knows any player.

## Failed hosts

Without `fail_timeout`, nginx keeps trying a hung host, which [cost Kodi 22 s of 45](link-failover.md#wrong-turns-in-the-measurements). So hosts stay excluded for 30 s,
and each is also a `backup`, which nginx uses only when no other is left.

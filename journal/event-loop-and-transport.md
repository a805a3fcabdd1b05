# One event loop, and one transport for one host or many

## Problem

The same coordination code has to run on a single host, in a fleet and in seeded virtual-time tests. Debian's
libtorrent pins Boost to 1.74, whose Asio has coroutines but no cancellation slots and no awaitable operators.

## The loop

| Option | Verdict |
|---|---|
| A thread pool with strands or locks | Rejected without building: the order of events would not replay from a seed. |
| Asio timers with a replaced clock type | Rejected without building: the clock becomes a template argument or a global of every component. |
| One loop per host, with its own timer map and an injected clock | Chosen. Disk, hashing, HTTP sockets and libtorrent run on other threads and post their results. |

Every task suspends through one function, `EventLoop::suspend`, which takes a deadline and a `std::stop_token`. That
replaces the missing cancellation slots. It also settles teardown. Destroying an `io_context` destroys suspended
coroutine frames after the components that their destructors refer to. Instead `shut_down()` resumes every suspension
with an exception that is no `std::exception`, so retry loops cannot swallow it, and components are destroyed afterwards.
A crash in a virtual-time test is the same call.

## Host-to-host calls

| Option | Verdict |
|---|---|
| HTTP/1.1 requests | Rejected without building: each long poll takes a connection, and cancelling a call costs the connection. |
| gRPC | Rejected without building: a second port, and threads of its own in each of the hundreds of hosts that share a machine in scaled runs. |
| WebSocket on the HTTP port, calls multiplexed by id | Chosen. Beast does the framing. Segments take a second connection, so that they do not delay a generation check. |

The first plan for authentication was a token with an expiry time. That makes connections depend on wall clocks, which
may differ or jump. The callee now issues a challenge that expires on its own monotonic clock. It costs one round trip
per connection, and it authenticates both ends.

## Slow clients

Refusing new connections at the limit lets idle or slow clients lock everyone out, and a limit per address does nothing
behind nginx. The server instead closes the connection that has waited longest for its client. A connection with a held
request is never closed; those are limited per viewing.

## What the fixed interfaces gave

The roles were written side by side against headers, with the fleet included from the start. `stray-probes` ran without
a violation the first time that the parts were linked. That commit, 9677456, is tagged `baseline`. It uses libtorrent's
piece deadlines, and it already contains the fleet, so its figures for isolated hosts come from `--isolated`. In that
run its five seeks waited 1.8 to 2.2 s against floors of 0.6 to 0.75 s, and playback stalled 12.7% of the time with a
swarm at six times the bitrate.

## The accept backlog

In one scaled `evening-faults` run on a machine at load 270, each host got under a tenth of a core. Statements timed out,
viewers reconnected, and 15 requests were held for over 15 s, while the same hosts kept logging and answered some requests
at once. The likely cause is that the listener accepted one connection per turn of the loop, so abandoned connections
queued ahead of live ones. It now empties the backlog before it suspends. The collapse has not been reproduced, with or
without that change.

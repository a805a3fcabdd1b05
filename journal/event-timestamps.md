# Dating a position by its event

A member's position is a last-writer-wins register. Release 0.4.0 dated a position when a host noticed that it had changed. So every late
observer won: a resumed host, a host that saw its first paused heartbeat, and the close of a TV that had been paused for an hour
([MB1](bugs/mb1-paused-link-overwrites-position.md), [MB2](bugs/mb2-resumed-host-overwrites-position.md), [HS3](bugs/hs3-paused-heartbeat-overwrites-position.md),
[HS5](bugs/hs5-abandoned-write-undoes-position.md)).

## The rules

| Input | Timestamp |
|---|---|
| A `PUT`, a link's read, a statement that plays, stops or moves | The receiving host's clock, once. It travels in the register's value and in the link's reports |
| A statement that repeats a stopped position in one generation | The earliest that the viewing's majority has. The host records it only after that majority has answered |
| An opening statement | None, since it repeats a stored position |
| A position that the clock has advanced: a scan, a close or a disconnect | Its event's, plus 1 ms for each write since. A viewing's next statement is at least 5 ms later |
| A pause that an outage has delayed | Its arrival, minus the age that the player states ([RP2](bugs/rp2-late-pause-replaces-position.md)) |
| mpv that is connected and has the rest of the film | The clock, up to 60 s after its last read ([RP3](bugs/rp3-cached-mpv-is-not-recorded.md)) |
| Any of these from a client that has disconnected | None; a write is refused |

## Options

None of the rejected ones was built; each has a counterexample.

| Option | Why not |
|---|---|
| Date a position with `stated_at`, which the register already has | It travels as an age, so a message that waited in a hung host's socket looks new |
| The player's clock | A TV that is a year ahead always wins |
| The greatest position wins | A rewind is lost |
| 1 ms for each clocked second | A close ties with the write of the same second, and the tie is broken by the length of the number |
| A heartbeat is any statement with the same position | A replica that missed a seek away and back gives the second seek the date of the first pause. The generation tells them apart |
| The attached host records, as before | Its scan can run between a heartbeat's arrival and the replies that date it, and behind a load balancer it may be the host that hangs |

## What remains

- Two events that are closer than the hosts' clocks differ can be misordered, unless they belong to one viewing. So a link that is read at a host whose
  clock is 120 s behind, and whose home is another, replaces no position of the last 120 s; 0.4.0 ordered those by the home's clock. The home cannot tell that
  offset from a report that has waited in its socket.
- A change of quality in a paused tab raises the generation, and so counts as an action at that position.
- A viewing whose replicas have all expired no longer knows that it has played. It records again once it plays, so a seek while it stays paused is not
  recorded. Taking its restatement for an event would let a laptop that wakes up replace a later position.
- A request that waits in a hung host's socket is dated at the resumption if its client is still connected.

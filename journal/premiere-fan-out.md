# What a premiere asks of one host

## Problem

Statements, segment polls and segments already had relays. By reading, three paths still ended at one or three hosts, however many viewers a film has.

## Queries to the owner

An owner answers about 10,000 calls a second ([scaling](scaling.md)). For 15,000 viewers:

| Query | Rate, by calculation | Real? |
|---|---|---|
| Seek points, one seek a minute each | 250 a second | No. But if all resume at once, they queue 1.5 s of work before their own statements |
| The status of a wait, every 2 s while all wait | 7,500 a second | Yes, and just when the owner is needed |
| Slow renditions, for each playlist of a link | 150 a second during the arrivals | No |

The bursts are what matters, and in a burst the viewers are at about the same position. So equal queries share an answer for 0.5 s at the edge and again at its relay, and a seek query is
snapped to its candidates first. In virtual time, 100 status queries from five hosts make one call to the owner.

A table of all seek points' costs, cached at each edge, would also have merged unequal queries. It needs a listing of the whole film and about 1,300 estimates for each refresh, to save 250
calls a second. It was not built.

## The film's own file

Each edge read its chunks from the three holders. At 20 Mbit/s, 150 edges fill their links.

| Option | Verdict |
|---|---|
| Redirect to an earlier recipient, as for segments | A reader keeps 24 chunks, which its own viewers replace within a second or two. Viewers who arrive over a minute would miss |
| Always read through relays | Two more transfers for every film |
| A flag in the reply that says "popular" | Each edge gets its first five chunks before it knows: 2 Gbit/s at 50 new edges a second |
| **A holder refuses its seventh request for a chunk in a minute; the reader then uses two levels of relays chosen by the chunk** | No state but a counter, and the cache is that of the whole site |

In the first version a refused reader asked the other two holders before the relays, which made 10 copies. The test counts disk reads: a chunk that every host of 40 or 70 reads now leaves
the holders at most 7 times, where by the old code each reader takes its own. [Real processes](../docs/scaling.md#a-premieres-relays) give the same count. No run with real links has timed it.

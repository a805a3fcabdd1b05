# The first call to a host of another site

## Problem

On [300 hosts in three sites](target-runs.md), 20 ms apart, an open took 0.24 s at the median and a warm seek 0.32 s at p99. An exact warm seek took 24 ms, one
round trip, if its connections were open. But a host had 1,130 connections and kept opening more. In a large fleet a film's owner, its index, a shard's replicas and a
viewing's hosts are all strangers, and a first call takes four round trips: TCP, the HTTP upgrade, TLS and the call. An open makes several such calls in turn.

A seek with a tolerance also took two round trips in `source`, which needs no owner. Its query read the generation register, although the answer is the same
for every generation and the statement that follows is checked.

## Options

| Option | Round trips between sites | Verdict |
|---|---|---|
| Connect to every host in advance | 1 | 9,000 connections each way on each host |
| Send TLS's first message with the upgrade; early data | 3; 2 | Early data can be replayed by a stranger, and the previous release needs the upgrade's reply first. Not built |
| Fixed proxies for all traffic between sites | 1 | They become bottlenecks and points of failure, and hide which host is slow. Not built |
| **While the handshake runs, also send the call through any connected host of that site** | 1 | Chosen |

Calls may already be reordered or delivered twice. The forwarded copy can only succeed: its errors are ignored, so timeouts and suspicion stay those of the direct
connection. A request that still awaits the handshake is dropped when its reply has come, so only a call of over 60 ms runs twice. The forwarding host is the one that was connected
last. The host that replied last would often be a popular one.

**Wrong guess.** Every method was forwarded at first, because handlers must be idempotent. A review found one that is not: the second approval of a pairing code fails, and that error
could arrive first. Duplicates had been too rare for it to show. Now only the short calls within a viewer's wait are forwarded.

## Result

On 300 hosts, opens fell from 0.24 / 0.87 s to 0.15 / 0.68 s (p50 / p99 of 6,000), and warm waits from 0.069 / 0.32 to 0.050 / 0.28 s. Those are single runs, with other seeds, fewer hosts on a
machine and many other changes between them, so this change's own share is unknown. A run that was meant to show it was lost to stalled machines. The warm p99 still misses 0.1 s.

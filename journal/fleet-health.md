# The fleet's health

## Problem

The operator page looked healthy while etcd was down, a killed host simply vanished after its lease, `playhead status`
exited with 0, and no alert fired. Each of the three had its own idea of health, and the page saw only the 48 hosts of
one page. Reading a film's activity also made its owner start, so a search made films "active".

## One report, gathered on request

`GET /v1/health` is the only place that decides what a problem is. The page and the command print it, and each kind has
an alert on the gauge behind it.

| Option | Calls at 3,000 hosts | Verdict |
|---|---|---|
| The page reads every page of `/v1/hosts` | 3,000 from one host per refresh and per operator, and megabytes of JSON | Not built |
| Hosts write their health to etcd | etcd saturates at 20 updates a second with this many watchers, and the report fails exactly when etcd does | Not built |
| Hosts gossip all the time | Traffic while nobody looks | Not built |
| **A tree, on request** | At most 64 from each host, two levels, shared by all operators for 3.5 s | Built |

Reports merge in any order, and are cut to 20 problems of a kind with full counts, so a reply's size does not depend on
the fleet's. The tree is tested with 130 hosts in virtual time; it has not run on 3,000 real ones.

## What counts as lost

A lost host left the membership without having been seen as draining. The first design was a second key in etcd, without
a lease, because the change feed keeps only a key's latest state and could hide the draining. That guess was wrong: a
draining host already waits two batch intervals before it leaves. So each host just remembers what it saw, and the
report is the union. The costs: a loss is forgotten once every witness has restarted, and a host that was cut off from
etcd during another's drain reports that one as lost until it is forgotten.

A host that starts from its snapshot on disk records no loss for hosts that it knows only from there.

## Preparation is only a record

`playhead prepare` polled with the POST that creates the job, so a waiting command undid another operator's cancellation.
The POST also skipped its write if the host's snapshot already showed a preparation, which lost 1 request in 100 after a
cancellation elsewhere. Now a request changes only the durable record, the owner's runner is the only caller that starts
work, and progress is a GET that counts segments at their replica hosts. Asking the owner would have been cheaper, but its
answer renews the work for a minute, so a poll from a stale host would have restarted a cancelled job.

Problem kinds cross the wire as numbers, and a host of release 0.2.0 throws on one that it does not know. A request
therefore says how many kinds its caller knows.

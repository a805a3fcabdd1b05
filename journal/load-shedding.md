# Shedding new viewers

## The problem

After [the fixes of the retry storms](retry-storms.md), a fleet recovered from a lack of CPU time, but served nothing while it lasted. Every request waited in the same queue, so
once that wait exceeded a player's timeout of 1 s, the viewers who were playing gave up their viewings and joined those who retried their opens.

`bench/proxy_overload.py` puts six hosts on one core. 200 viewers play saved films, and from 30 s on 2,000 more arrive within 10 s. All retry without backoff.

## Steps

One run each, on a machine whose speed varied twofold with its other load, so the rows show mechanisms and not exact gains. The figure is the share of the time, from the
rush on, for which the first 200 viewers waited or stalled.

| Build | First viewers | What the history showed |
|---|---|---|
| No shedding | 65% | No segment at all after 40 s, and 2,200 opens a second that timed out |
| Hold opens while one pass of the loop takes over 5 ms | 21% | Opens still passed while statements took 260 to 830 ms. A timer fires at the start of the host's time slice, so one short pass often fits into it |
| Measure ten passes, against 20 ms; send queued calls in one write | 4.5%; 22% on a slower machine | Hosts with a short delay admitted viewers and placed them on hosts with a long one. Unwinding the refusals' exceptions took a quarter of the CPU time |
| Report overload in the probes of an open; refuse without an exception | 0.06% | No timeout |

### A rush that outlasts the run

With 3,000 new viewers the core never has room for all. Seeds 11 to 13, old and new alternately, at a load average of 40 to 150:

| Build | First viewers | Violations |
|---|---|---|
| fd623264 | 64, 65 and 66% | 34 to 65 in each run |
| With shedding | 19, 15 and 18% | None |
| The same, with the change below (not alternating) | 21, 22 and 16% | None |

In the run that was read, the first viewers were undisturbed for 25 s, while 1,100 others were admitted and 2,200 opens a second were refused. Then one host found its CPU slow and sent its viewers to the others, opens began to time
out and to reconnect, and for 20 s almost nothing was served. A host now compares itself with its peers' whole delay, so that it does not step aside among busy ones. That was a wrong guess at the cause: the same 20 s followed without it.

The state is bistable. Viewers are admitted until they and the refusals fill the core. Once a refusal takes over 1 s, its client reconnects, which costs more than the refusal, and the core stays full until the playing viewers have dropped out.
Two things remain to be tried: stop admitting well before saturation while many opens are refused, and refuse on the HTTP thread, before the token is checked and the body parsed.

### Calls starved behind HTTP

With the first version, all calls of one host timed out although its own requests took 200 ms. A channel wrote one frame and then waited for the write's completion, which the loop
runs after all other ready work. So it sent one frame in each pass, while each of hundreds of HTTP connections got a turn too, and the timed-out calls and their cancellations stayed in its
queue. It now encrypts all queued frames and writes them at once. The same queue was why a host with 5% of its CPU time got to its comparisons only after seconds.

## Options for the signal

| Option | Verdict |
|---|---|
| A limit on viewers | It depends on the processor, the bit rates and the other load |
| The thread's utilization | One fast download saturates the loop without harming anyone, and would lock viewers out |
| Lateness of timers | High on any busy machine, also when the proxy has almost nothing to do |
| Latency of statements | It includes the round trips between sites, and hosts that have failed |
| **The time of ten passes of the loop** | Zero while the loop's own queue is empty, whatever else runs, and about what a statement suffers |

It is measured when an open arrives, so an idle host has no timer for it.

Holding an open before refusing it does two things: a burst that ends within 0.6 s refuses nobody, and a client without backoff comes back about once a second instead of four times.
The hold is shorter than a player's timeout, because a client that times out also closes its connection.

### Headroom

The collapse came back in two runs of seed 21, after 20 and 30 s of the rush, and lasted although no viewer was left: 3,000 opens a second that time out fill the core by themselves. The profile is flat. Checking the token has 2.5% of it, so
refusing before that would gain little. Admission is the part that a host controls: it went on until five short delays in a row no longer occurred, which is at saturation. While 100 or more new viewers are held,
it now needs a mean delay of 2 ms. One viewer in 2 s is admitted regardless, so that refusals alone cannot lock everybody out.

With that, seed 21 interrupted the first viewers for 0.05% of the time, against 33 and 22% before. No request timed out, 1,555 others were admitted, and 1,800 to 2,600 opens a second were refused. It is one run, at a load of 50 to 65
where the earlier two had 150 or more, so it does not show how much the change gains by itself. In another, other processes took the hosts' core, requests timed out before the rush began, and the fleet collapsed as before (53%).
Refusals that fill the core alone still do that, because they have the same priority as a playing viewer's requests.

## A queue for opens

The opens of new viewers now wait in `LowPriorityQueue`, from which the loop starts one in each pass. A statement takes some ten passes, so a backlog of any size delays it by about ten opens.
An open that is still in a backlog after 0.6 s is refused by its HTTP thread, so its client does not time out and reconnect however slow the loop is.

| Option | Verdict |
|---|---|
| Refuse at once above a count of opens in progress | A burst that the loop could take is refused, and a client without backoff returns sooner. Opens that wait for an index would fill the count |
| The oldest open first | In a lasting rush each would start just before its refusal |
| Refuse every open that has waited 0.6 s | A host that was only stalled would refuse its one viewer. So 32 must be waiting, or a newer open must have started. The first version lacked the second condition and checked only once, so up to 31 opens could hang for a whole rush; a reviewer found that by reading |
| Accept connections on an HTTP thread | Not built. Batches of 64 bound the loop's delay too, and the listener stays on one thread |

The HTTP threads still parse each request, so on a single core a rush still takes CPU time from the loop.

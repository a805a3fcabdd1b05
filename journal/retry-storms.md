# Retry storms

## The problem

The first run of 99 hosts collapsed on a machine with a load average of over 200, before its fault. That alone could have been a lack of CPU. The history of a second
such run showed more: from 25 s to the end at 240 s, the 1,485 viewers sent 1,460 opens a second and almost none succeeded, in a fleet that normally gets 40 a second
at most. Of 372,000 failed calls on a third of the hosts, 178,000 said "the handshake timed out".

Two loops made the load of a failing fleet larger than that of a working one:

- **Handshakes.** A call that timed out after a second of silence replaced its connection, and a handshake was abandoned after 3 s. The rule was meant for lost
  packets, where a new connection escapes TCP's retransmission backoff. A host that was only slow got a TLS handshake from each of its callers every few seconds.
- **Abandoned opens.** A host carried out an open whose client had long disconnected. The viewing then renewed its playhead for a minute and steered encoders,
  so each viewer that retried every second stood for up to 60.

The first loop also hid slow hosts. In a run of 99, a host with 5% of its CPU time reported itself only after 117 s, and its films' playheads expired meanwhile.
Its comparisons with its peers are calls too.

## Options

| Option | Verdict |
|---|---|
| Backoff in the simulated player, as the shipped one has | It would hide the fault from the simulator, while other clients still cause it. The simulated player stays the more aggressive one |
| Exponential backoff between connections | It delays the recovery from a partition, and an overloaded host still gets the handshakes |
| Never reconnect | After a partition of a minute, TCP can stay silent for another minute |
| **Ask the kernel** | `TCP_INFO` says whether the oldest packet has been resent. If not, the other machine has the bytes, and a new connection cannot help |

A connection whose packets are acknowledged is still replaced after 30 s of silence, for a proxy that has lost its other side. A handshake has 3 s to connect and
then 30 s. An open checks for its client before it creates the viewing, and closes the viewing if the client has left by the end.

## The experiment

The workload `sites` with 30 hosts, scaled, on four cores, of which it needs about three; the machine was busy with other work too. From 40 to 65 s all hosts share
one core with 20 busy loops. Virtual time cannot show this, because handshakes and handlers cost no time there. One run each; segments served in 10 s, normally 5,000:

| From | 30 s | 70 s | 90 s | 100 s | 110 s | 130 s | 140 s |
|---|---|---|---|---|---|---|---|
| Before | 7,664 | 0 | 0 | 0 | 0 | 0 | 0 |
| After | 7,643 | 1,243 | 2,724 | 5,622 | 10,222 | 5,532 | 4,439 |

Before, all 450 viewers were still retrying their opens at the end, 85 s after the overload. After, the opens succeeded within 15 s, and the buffers were full
again after a minute. The two changes were not measured apart.

A first attempt used the fault `slow_host` on all 30 hosts, and changed nothing in the fleet's throughput. The likely cause is that one thread cannot stop and continue
that many process trees every 100 ms.

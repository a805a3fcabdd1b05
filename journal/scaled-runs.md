# Why a scaled run has a longer tail

**Problem.** `evening-release` had a cold p99 of 3.1 s on 100 hosts at full cost and 5.7 s on 1,000 scaled hosts. Either the
fleet's size or the scaling could be the cause.

**Method.** 32 unsaved films of `evening-release`, one seeking viewer each, on six hosts with sleeping encoders, so that
only the two divisors differ. Each row pools two runs on idle virtual machines. The row for 10 and 10 is from a later build, whose prefetch lowers the floor. Seconds, p50 / p99:

| Bytes divided by | Peers divided by | Cold (count) | Floor | Excess | Stalls |
|---|---|---|---|---|---|
| 1 | 1 | 0.99 / 2.52 (744) | 0.76 / 2.20 | 0.18 / 0.56 | 0.11% |
| 1 | 10 | 0.78 / 2.29 (748) | 0.68 / 2.04 | 0.05 / 0.65 | 0.10% |
| 10 | 10 | 0.74 / 2.09 (745) | 0.56 / 1.61 | 0.16 / 0.70 | 0.14% |
| 100 | 10 | 0.91 / 3.15 (743) | 0.68 / 1.92 | 0.19 / 1.35 | 0.57% |
| 100 | 1 | 1.95 / 7.79 (751) | 0.70 / 1.83 | 1.20 / 6.30 | 2.4% |

The first guess was the peer divisor: with 5 to 30 peers, one slow or departing peer should matter more. It does not. The
byte divisor is the cause, through each peer's rate. At 100 and 10 a peer sends a tenth of its real rate, and at 100 and 1
a hundredth, a few hundred bytes a second. The sizes that do not scale then dominate: a bursty peer's 10 KiB send buffer,
which cannot be cancelled, 40 bytes of headers for each packet, and the proxy's smallest request of 128 bytes. Their
shares were not separated. Nearly all of the slow waits were downloads (`slow_wait_counts`).

This reproduces the direction and part of the size on six hosts: 0.8 s more excess at p99, where the large runs differ
by about 1.6 s above their floors. The rest was not explained.

**Decision.** The simulated swarm stays as it is, because scaling its buffers would not scale the proxy's constants. A
scaled run's waits on swarms are an upper bound, and the documentation says to keep the two divisors close.

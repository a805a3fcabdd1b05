# A benchmark against real clients

**Problem.** The simulated peers had hidden a wait of twice the published one. Figures from real clients need real round
trips, 300 samples, and no traffic that can leave the machine.

## Design

- *`tc netem`* needs a kernel module and a class for each peer. A TUN relay in Python delays packets by address, counts
  bytes per peer, and can drop a departed peer's packets. It added at most 29 ms in the 20 runs that we checked, with a load average of up to 70.
- Each seed has its own user, network and PID namespaces. Fixed ports cannot collide, nothing has a route out, and all
  processes end with the run.
- *Churn in the relay,* by renaming a peer, would leave the old connection and its slot alive in the client. Clients are
  really killed and started instead.
- Trackers allow an announce every 900 s, so a replacement must connect to the host. Transmission ignores peers in
  127.0.0.0/8, so the host appears as 10.0.117.2, whose words keep the checksums valid. With a mean session of 40 s
  (217 replacements), the host still got 85% of libtorrent's limits during waits, 97% of aria2's and 58% of Transmission's.
- The references are computed after all runs, so that x264 does not disturb a run that is still going.

## The floor

Each client releases credit in steps, so we expected to need a model of each. But the steps' phases are independent of
the seek, and a step delivers what a smooth link would have delivered over its interval. Summed over 50 peers, the floor
is that of smooth links: 1.34 s at p50 for twice the bitrate and 256 KiB pieces. It is no strict bound. A scheduler that
leaves limiters their credit drew 106% of libtorrent's limits during waits, and 211% of aria2's.

With leechers the floor assumes a slot at every seeder, and is 0.71 s. The first scheduler held slots at 30 to 90% of the
seeders' capacity once it had any, so that floor is far from what a client can reach.

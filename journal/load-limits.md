# The fleet's limits

## Questions for a 32-core machine

1. At how many viewers a host do six full-cost hosts miss the target, which resource has then run out, and do they recover?
2. The same with less CPU time, capped links, distant sites, simultaneous seeks and a lost site.
3. Why did 250 scaled hosts have a warm p99 of 0.7 s, and what do the members' replica sets cost there?

## A question for many machines

Two machines' worth of hosts cannot show growth. After the changes to slowness and roster traffic, how many more messages does a host send among 1,000 hosts than among 100 when a site is lost, and which violations remain?

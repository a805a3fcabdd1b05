# Where the time goes at the design target

## Questions for many machines

One machine holds 250 scaled hosts. [Earlier runs](target-runs.md) reached 1,000 on saturated machines, and measured only the waits.

1. On 1,000 hosts with idle cores to spare, which phase, which resource and which cause makes the tail, before and after the loss of a site? This chooses what to speed up.
   A run on 48 hosts and four machines first tries the recording.
2. After those changes, what is the same table for 3,000 hosts and 60,000 viewers?
3. Scaled hosts leave out bytes and encoders. What is the table at full cost, on the smallest fleet that has three copies and survives a site?
4. The run on 3,000 hosts showed that a scaled run never reached a film's share of its holders' links. With that share scaled, does a premiere of 5,000 viewers on 1,000 hosts
   hold on the saved path and its relays, without a failure?

`bench/time_breakdown.py` samples each machine once a second, and divides each wait among the requests that its viewer had open.

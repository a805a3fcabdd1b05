# KN17: refusing a rush of opens interrupts those who play

- **Found by** `bench/proxy_overload.py`. A review of the design, by a model, found the smaller faults below.
- **Symptom:** Once the refusals filled the core, they took over 1 s, their clients reconnected, and the playing viewers were interrupted for 15 to 53% of the time.
- **Cause:** Every open went through the loop's one queue, ahead of any later statement. The loop also accepted connections without yielding.
- **Fix:** [New viewers' opens have a queue of their own](../load-shedding.md#a-queue-for-opens), whose backlog the HTTP threads refuse. The loop yields after 64 connections.
- **Test:** `test_statement_overtakes_a_backlog_of_opens_that_will_be_refused` in `tests/system/test_http_limits.py`, and `tests/unit/net/http/low_priority_test.cpp`.
  The statement's reply follows 3 of 299 refusals, where it followed all. The test polled for refusals after reading that reply, so a late client counted later ones; it now takes the kernel's order of the replies, with the same limit.
  The benchmark has not been run again.
- **Cost:** One pass of the loop for each open.

| Smaller fault | Fix | Test |
|---|---|---|
| One preemption during the shedder's probe held all opens for 100 ms | Two long probes in a row are needed | `OnePreemptionHoldsNoOpen` |
| The shedder's 600 ms and the probes' 800 ms added up to more than a player's 1 s | Both count from the open's arrival. A third probe still gets 300 ms | `HoldIncludesTheTimeInTheServersQueue`, `SilentHostDelaysAnOpenOnlyUntilItsDeadline` |
| With two replies to the probes, the third host was the fleet's first by id, reachable or not | It is a random reachable host that has not failed its probe, in another site if possible | `UnprobedThirdHostVariesBetweenViewings` |
| A device's stable link bypassed the shedder | It is shed like an open, unless the host knows the link or the request is a seek in the file | `StableLinkIsShedWhileTheLoopIsOverloaded` |
| The listings of clients that had gone kept the two threads for listings busy | They leave the queue | `ListingWhoseClientDisconnectsLeavesTheQueue` |
| A defect in a streamed response was logged at debug level | It is reported as a defect | `FailsAStreamWhosePartsExceedItsSizeAndReportsTheDefect` |

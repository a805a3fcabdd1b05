# RP5: statements at a host of 0.4.0 are not recorded

- **Found by** a tester (a model) of [event timestamps](../event-timestamps.md).
- **Symptom:** During an upgrade behind a load balancer, statements that reached a host of 0.4.0 which was no replica of the
  viewing were recorded by nobody.
- **Cause:** 0.4.0 leaves that to the attached host, and an upgraded host recorded only what it had accepted itself.
- **Fix:** A replica dates a write that arrives without a date, and records it if it is attached.
- **Test:** The tester's script with the programs of 0.4.0, which CI does not have. It passed three of four runs;
  the other, on an overloaded machine, read position 0 for some viewing, and that was not traced.
- **Cost:** None.

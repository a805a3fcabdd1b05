# H95: a run that every host declines is dispatched repeatedly

- **Found by** the audit, as `run_dispatched_repeatedly`.
- **Symptom:** A draining owner offered one run to the two other hosts 27 times in 8 s. Both had empty disks while etcd
  was down, so they declined it. No encoder started.
- **Cause:** Each refusal cleared the set of hosts that had declined the run, and admission repeats every 0.4 s.
- **Fix:** From the third time that hosts decline all of a film's runs, they stay excluded for a time that doubles from
  1 s to 16 s. A decline for lack of capacity does not count.
- **Test:** `FleetTest.HostThatLacksTheFilmIsOfferedARunAtGrowingIntervals`.
- **Cost:** Such a host may stay unused for that run for 16 s after it has the film. Many such hosts, or a long outage,
  can still exceed the audit's 13 dispatches a minute.
- **Failed attempt:** The test first used a real host with an empty disk, which accepted the runs. It now replaces that host's reply.
  Why the audit's hosts did not copy the catalogue from the draining owner was not found.

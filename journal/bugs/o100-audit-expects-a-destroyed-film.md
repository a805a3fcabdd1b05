# O100: the audit's test expects to read a film that it has destroyed

- **Found by** a developer (a model), in a run of all tests on two cores.
- **Symptom:** `test_promises_hold_under_load_and_faults` had no violation, but had read no whole file.
- **Cause:** The test's random faults replaced two of the three disks, three times in its last 12 s before the swarms
  stopped, while the third host was down. That destroyed both copies of a chunk of every film. The hosts reported all
  three as `incomplete`.
- **Fix:** The test accepts that outcome only if the disks' final inventories show all three films to be incomplete.
  `kept_film_lost` still reports each loss that the faults do not explain, and `kept_film_unreadable` each whole film
  that is not read. The faults and the timing are unchanged.
- **Test:** The failed run's record, checked again, has three destroyed films and no violation.
- **Cost:** Such a run exercises no whole read.
- **Review:** Two testers (models) found the checks for violations equally strict, and this assertion of coverage weaker.

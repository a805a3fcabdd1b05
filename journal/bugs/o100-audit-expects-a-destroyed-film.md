# O100: the audit's test expects to read a film that it has destroyed

- **Found by** a developer (a model), in a run of all tests on two cores.
- **Symptom:** `test_promises_hold_under_load_and_faults` had no violation, but had read no whole file.
- **Cause:** The test's random faults replaced two of the three disks, three times in its last 12 s before the swarms
  stopped, while the third host was down. That destroyed both copies of a chunk of every film. The hosts reported all
  three as `incomplete`.
- **Fix:** If the disks' final inventories show all three films to be incomplete, the test makes one more run, which
  must read a whole file. Every other assertion applies to both runs. The faults and the timing are unchanged.
- **Failed attempt:** The test first accepted such a run without a whole read. Two testers (models) found that weaker.
  Nobody else has read the present form.
- **Test:** The failed run's record, checked again, has three destroyed films and no violation.
- **Cost:** In that case the test takes twice as long.

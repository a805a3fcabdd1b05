# BK18: `add` outlasts `--timeout` at a host that hangs

- **Found by** a tester, which is a model.
- **Symptom:** It gave up after 60 s instead of 5 s.
- **Cause:** A transfer's timeout began at 60 s and doubled, whatever the option.
- **Fix:** No request outlasts the option, or 5 s. After a timeout, a probe tells a slow link, on which the timeout doubles, from
  a host that hangs, which is awaited until the deadline.
- **Test:** `test_add_gives_up_at_a_host_that_hangs` in `tests/system/test_import_faults.py`.
- **Cost:** A part must arrive within `--timeout`.

# LB10: restarts left third copies on eight hosts

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** after five of eight hosts had been rebooted in turn, 20 of 30 films kept three copies, and new films did not fit.
- **Cause:** a copy was surplus only if a fleet with two more hosts would not keep it. That margin protected a fleet of ten from a restart that shrank it to nine.
- **Fix:** a restart no longer changes the fleet's size, so the margin is gone.
- **Test:** `RetirementTest.RestartLeavesNoThirdCopyOnEightHosts`.
- **Cost:** none.

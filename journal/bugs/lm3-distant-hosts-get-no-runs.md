# LM3: hosts over 100 ms away get no runs

- **Found by** a tester, which is a model.
- **Symptom:** With sites 110 ms apart, three of six viewers got `over_capacity` while two of three hosts encoded nothing.
- **Cause:** A load reply that took over 100 ms counted as a host without encoders.
- **Fix:** Late replies count. An admission or a hedge waits for them, for up to 600 ms, only while no host that has answered has room.
- **Test:** `DistantSitesTest` in `tests/unit/coordination/slow_host_test.cpp`, and `test_viewer_is_not_refused_beside_an_idle_distant_host`.
- **Cost:** In a full fleet, a refusal waits for the slowest host that was asked, until that host is suspected.

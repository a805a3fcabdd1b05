# HS15: a closed viewing answers seek points

- **Found by** the history tester (a model).
- **Symptom:** Hosts that a closed viewing's id does not name answered `seek-point` with 200.
- **Cause:** The route never read the viewing's register.
- **Fix:** Those hosts read it.
- **Test:** `any_host_test.cpp`: `RefusesASeekPointOfAClosedViewing`.
- **Cost:** One read of the register at such a host, and none at the viewing's own.

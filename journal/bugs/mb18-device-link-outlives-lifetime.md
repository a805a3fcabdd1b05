# MB18: a device's link outlives its lifetime

- **Found by** the members' tester (a model).
- **Symptom:** A link lasted up to 1.25 lifetimes.
- **Cause:** Its expiry counted from the end of the period in which a device gets the same link.
- **Fix:** It counts from the start.
- **Test:** `devices_test.cpp`: `ALinkLastsNoLongerThanItsLifetimeAndTheFilm`.
- **Cost:** A device's link lasts 18 to 24 hours plus the film.

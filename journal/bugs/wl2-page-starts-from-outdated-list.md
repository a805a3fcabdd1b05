# WL2: the page starts from an outdated list

- **Found by** a tester (a model).
- **Symptom:** A hidden list showed 0:32 while another device watched to 3:23. A click on the card started at 0:31, and stored
  0:35.
- **Cause:** The film's page took the position from the list's copy, to save a round trip.
- **Fix:** It reads the position at each start. The viewing still opens from the list's copy meanwhile, but stays paused, and is
  replaced if the position differs.
- **Test:** `browser/test_positions.py`: `startFromOutdatedList`.
- **Cost:** One more request for each start, beside the two or more round trips of the open and the first segment.

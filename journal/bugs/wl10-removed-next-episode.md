# WL10: the page starts an episode that has been removed

- **Found by** a tester (a model).
- **Symptom:** If the next episode was removed in the last 40 s of one, the page said "Not in the library any more".
- **Cause:** The page read the successor once, when it had its start prepared.
- **Fix:** It reads the successor again at the end.
- **Test:** `browser/test_page_details.py`: `removeNextEpisode`.
- **Cost:** One more round trip between two episodes. On loopback and a busy machine it is below the noise: the gap was 372 to 493 ms
  without the fix and 238 to 364 ms with it (three alternating runs each).

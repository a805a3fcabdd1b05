# WL9: opening an episode moves its series back

- **Found by** a tester (a model).
- **Symptom:** After an earlier episode was opened for a second, "Continue watching" and "Play" led to it.
- **Cause:** The latest position above 0 decided, although the page resumes none under 5 s.
- **Fix:** Such an episode counts only if the series has no other.
- **Test:** `progress_test.cpp`: `AnEpisodeThatWasOnlyOpenedDoesNotMoveItsSeries`.
- **Cost:** None.

# A tracker's refusal repeats the passkey

- **Found by** the set-up tester (a model).
- **Symptom:** A failure reason that repeated the passkey was logged as it came.
- **Cause:** Only the URL was kept out of the message.
- **Fix:** Words that share six characters with the URL's user, path or query, and long words with a digit, are
  redacted.
- **Test:** `tracker_list_test.cpp`: `AFailureReasonIsReportedWithoutThePasskeysThatItRepeats`.
- **Cost:** None.

# TC5: one faulty file on a web seed stops the others

- **Found by** a tester (a model).
- **Symptom:** While a web seed answered 500, 416, an error page or nothing for one episode, no other episode was indexed.
- **Cause:** Only 401, 403, 404 and 410 were attributed to a file. Other failures closed the connection, and the next one asked
  for the same file. Unanswered requests held every transfer.
- **Fix:** A file that fails alone, or leaves a repeated request unanswered, counts as missing until a probe finds it. Probes
  neither lower the limit of transfers nor take more than two of them.
- **Test:** `test_a_faulty_episode_on_a_web_seed_holds_up_no_other`.
- **Cost:** A web seed of several files that is down gets a probe for each demanded file every 15 s, at most 2.5 a second in all,
  instead of one request a minute.

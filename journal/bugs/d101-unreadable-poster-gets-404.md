# D101: an unreadable poster gets a final 404

- **Found by** a tester (a model), as a lead.
- **Symptom:** While its file gave EIO, a poster got the non-retryable "has no poster".
- **Cause:** The store takes an unreadable file out of its table, so the listing that D91 added confirmed the miss.
- **Fix:** A host's miss says whether it may have unreadable files of that film. The poster's fetch then fails with
  `host_unreachable`, as it does for a silent host. That replaces the listing, so the replicas are asked once.
- **Test:** `test_unreadable_poster_gets_a_retryable_error`.
- **Also:** The operations tester (a model) found that after an upgrade only the key of the owner's profile was confirmed as
  missing. A failure for either key now gives the retryable error.
- **Cost:** One more member in a fetch's reply; a host of 0.3.0 omits it. A missing poster gets a 503 while any file of
  its film is unreadable.

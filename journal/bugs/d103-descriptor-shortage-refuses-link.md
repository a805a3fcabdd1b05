# D103: a plain link gets a 503 in a shortage of descriptors

- **Found by** a tester (a model), as a lead.
- **Symptom:** A saved segment whose file could not be opened (EMFILE) got 503 `internal`. FFmpeg skips a refused
  segment.
- **Cause:** The store throws `std::system_error`, and the retries and the redirect of links caught only `Error`.
- **Fix:** A segment's fetch converts that exception, and the redirect covers every `std::runtime_error`.
- **Test:** `test_plain_link_gets_a_redirect_in_a_descriptor_shortage`.
- **Cost:** Such a request is held for 7 s before its 307.
- **A regression,** which a tester of the fix (a model) found: a move to another profile took the converted error for a lost
  index. That fetch's error ends the attempt again. It has no test.
- **Still open:** A link's init segment gets the 503. No fix was tried, and
  `test_init_segment_of_a_plain_link_gets_no_refusal_in_a_descriptor_shortage` is expected to fail.

# V106: An original link that plays from the file's start bypasses admission

This describes release 0.3.0. [Admitting links as new viewers](../link-admission.md) has the fix.

- **Found by:** the developer of links (a model), as the cost of V103 and V105
- **Symptom:** On a full swarm, a new link's request from offset 0 is served, and competes with the viewers who play.
- **Cause:** The request does not reveal whether its player will seek or read on. Later, a refusal could only cut the response short.
- **Fix:** None.
- **Failed attempts:** A refusal in mid-response lost the rest of the film (V103). One before the response refused players that
  needed no throughput (V105).
- **Test:** `test_new_original_link_is_refused_before_its_response_begins` in `tests/system/test_link_admission.py`, an expected failure.

# V103: A refusal cuts an original link's response short

- **Found by:** the core tester (a model)
- **Symptom:** Beside another viewer on a slow swarm, a new link's request for the whole file got 200 and 0.3 MB of 300 MB.
- **Cause:** A response that begins in the container's header steers only after 1 s, and its admission waited for that.
- **Fix:** Such a response is admitted or refused before its header, unless the film is kept. No response is refused
  once it has sent bytes.
- **Test:** `test_new_original_link_is_refused_before_its_response_begins` in `tests/system/test_link_admission.py`.
- **Cost:** On a full swarm, a player that would have gone on to a fetched position, other than the link's own, is refused too.

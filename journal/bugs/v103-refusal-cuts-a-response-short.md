# V103: A refusal cuts an original link's response short

- **Found by:** the core tester (a model)
- **Symptom:** Beside another viewer on a slow swarm, a new link's request for the whole file got 200 and 0.3 MB of 300 MB.
- **Cause:** A response that begins in the container's header steers only after 1 s, and its admission waited for that.
- **Fix:** No response is refused if it begins in the header, or once it has sent bytes.
- **Failed attempt:** Such a response was admitted or refused before its first byte, for the link's position. That refused players
  that only read the header (V105), and was undone.
- **Test:** `test_response_from_the_start_is_not_cut_short` in `tests/system/test_link_admission.py`.
- **Cost:** A link that plays from the file's start bypasses admission (V106).

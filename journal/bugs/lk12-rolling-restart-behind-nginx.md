# LK12: A rolling restart makes nginx answer 502

- **Found by:** the links tester (a model)
- **Symptom:** nginx answered 502 for 26 s although all hosts were ready.
- **Cause:** One refused connection excluded a host for 30 s, also the last one.
- **Fix:** Each host is listed again as a `backup` that is never excluded, and a time limit replaces the limit of three tries.
- **Test:** `test_host_that_has_failed_is_used_when_all_others_have_failed_too` in `tests/system/test_links_behind_nginx.py`.
- **Cost:** A host's address appears twice on its line.

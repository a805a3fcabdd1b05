# V105: An original link is refused for a position that its player does not play

- **Found by:** a tester of the fixes (a model)
- **Symptom:** Beside a viewer at 600 s on a slow swarm, `mpv --start=600` got a 503 and exited with 2, although its bytes were fetched.
- **Cause:** Every player begins with `bytes=0-`, which the first fix of V103 admitted for the link's position, or for 0.
- **Fix:** That refusal is undone. The player's next request is admitted for its own position.
- **Test:** `test_new_original_link_reads_the_header_and_joins_another_viewer` in `tests/system/test_link_admission.py`.
- **Cost:** V106.

# V101: A link that has played is refused as a new viewer

- **Found by:** the core tester (a model)
- **Symptom:** Beside one other viewer, a plain link's seek after a pause of 65 s got only redirects. An original link that had
  played stored bytes got `over_capacity` at its first seek.
- **Cause:** Only the link's viewing knew that it had played, and that expires in a pause and ends with the process. An original link
  counted as admitted only after a read that missed the library.
- **Fix:** The host records each link that has played, and saves the record in `played-links`.
- **Test:** The two tests of a seek after a restart in `tests/system/test_link_admission.py`.
- **Cost:** A new file with up to 20,000 keys, written at most once a second. A link that first played in a process's last second is
  not in it.

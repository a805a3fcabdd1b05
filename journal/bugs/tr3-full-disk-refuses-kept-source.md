# TR3: a full disk stops the viewers of `source`

- **Found by** a tester (a model).
- **Symptom:** Once a full disk had made a single host sick, it refused `source` and copied audio of kept films with `disk_full`,
  although they take no space.
- **Cause:** Edges asked no impaired holder, and fell back to the owner, which must save the segment.
- **Fix:** Impaired holders are asked if the film's owner is impaired too, which it is only if no healthy host is left.
- **Test:** `test_storage.py`: `test_source_of_a_kept_film_plays_on_a_full_disk`.
- **Cost:** None.

# D100: a single host on a full file system refuses `remove`

- **Found by** a tester (a model), as a lead.
- **Symptom:** Once another program had filled the file system, `remove` failed with `disk_full`, so no film could make
  room.
- **Cause:** A removal is durable before any file is deleted, and its catalogue shard is written as a new file.
- **Fix:** A single host keeps the file `removal-reserve`. A removal that finds no room deletes it and writes again, and
  the scrub restores it. Deleting the film first would lose it if the command then failed.
- **Test:** `test_single_host_removes_a_film_from_a_full_file_system`.
- **Cost:** 1 MiB outside the quota. `remove` still gets `disk_full` if the other program takes that space too, or if
  the file has never fitted.

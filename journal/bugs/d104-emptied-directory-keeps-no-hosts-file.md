# D104: an emptied data directory does not get its state files back

- **Found by** a tester (a model), as a lead.
- **Symptom:** After a running host's data directory was emptied, `hosts` and `retired-hosts` stayed missing, so a
  restart without etcd would have known no other host.
- **Cause:** They were written only after a change. The scrub did rewrite the catalogue of an idle host, but by its code
  it passed over missing shards while any change was being saved.
- **Fix:** The scrub covers both files, and writes a missing shard during a save too.
- **Test:** `test_running_host_rewrites_the_state_files_of_an_emptied_data_directory`. The case of a save in progress
  has no test.
- **Cost:** Two more small reads in each scrub.

# BK9: an unfinished download is added, and then counts as present

- **Found by** a tester, which is a model.
- **Symptom:** Zeros in a DVD's second VOB file, or 7 MiB of them across two pieces, were accepted. The finished DVD was
  `present`.
- **Cause:** Only the first file was checked and identified the film, and only whole pieces were tested.
- **Fix:** Hashing measures the zeros at both ends of each piece of every file. The stored digest stays that of the first file, so
  earlier uploads are found; the host then compares the hashes of all files with the film's torrent.
- **Test:** `test_zeros_that_fill_no_piece_are_an_unfinished_download`, `test_an_unfinished_file_beside_the_video_is_refused` and
  `test_every_vob_file_identifies_a_dvd` in `tests/system/test_import_faults.py`.
- **Cost:** Cached hashes of 0.4.0 are computed once more. A repeated `add` of a film of several files counts against the limit of
  four films a second beside viewers.

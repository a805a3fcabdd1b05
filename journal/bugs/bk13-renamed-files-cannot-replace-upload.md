# BK13: renamed files cannot replace an upload whose torrent is lost

- **Found by** a tester, which is a model.
- **Symptom:** `add` retried until its timeout.
- **Cause:** The host named the film that lacks its torrent, whose id the new names cannot reproduce.
- **Fix:** The files become a new film, and a warning names the old one.
- **Test:** `test_a_renamed_file_replaces_an_upload_whose_torrent_is_lost` in `tests/system/test_import_faults.py`.
- **Cost:** If every host with the torrent is merely down, the video is listed twice.

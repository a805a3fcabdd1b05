# WO9: the trash says wrong things about uploads and released films

- **Found by** a tester, which is a model.
- **Symptom:** It asked for an upload's torrent, offered to undelete a refused upload, and was "empty" after a release.
- **Cause:** The texts assumed torrents and removals.
- **Fix:** An abandoned upload is not listed. The texts name files too, and say where a released film is; its expiry is still not
  shown.
- **Test:** `test_an_indexed_upload_is_not_ready_until_it_is_whole` in `tests/system/test_import_faults.py`.
- **Cost:** None.

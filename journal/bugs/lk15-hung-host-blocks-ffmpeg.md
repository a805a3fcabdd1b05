# LK15: A hung host blocks FFmpeg behind nginx

- **Found by:** the links tester (a model)
- **Symptom:** ffprobe had no reply in 40 s.
- **Cause:** The timeout of 24 h also applied to the header.
- **Fix:** The request first goes through the timeout of 8 s, and the host that answers gets it again without one.
- **Test:** `test_hung_host_blocks_no_file_request_of_ffmpeg` in `tests/system/test_links_behind_nginx.py`.
- **Cost:** One more round trip between nginx and the host for each of FFmpeg's requests of the file.

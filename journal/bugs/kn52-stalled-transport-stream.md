# KN52: a stalled copy of an MPEG-TS file is imported as a shorter film

- **Found by** the project's own list of limits.
- **Symptom:** `add` exited with 0.
- **Cause:** The container declares no size.
- **Fix:** A file that ends within a packet is incomplete. A copy stalls at a multiple of its block size, of which one in 47 is
  also one of 188 bytes, and one in 3 of Blu-ray's 192. Those still pass. A subtitle file that is added later still needs a new
  film id.
- **Test:** `test_a_transport_stream_that_ends_within_a_packet_is_incomplete` in `tests/system/test_import_faults.py`.
- **Cost:** A recording that was cut within a packet needs `--allow-incomplete`.

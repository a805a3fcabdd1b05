# SG2: the scan removes audio tracks

- **Found by** the segments tester (a model).
- **Symptom:** Above 45 Mbit/s, MPEG-TS whose tracks end early lost them, or had two mixed, for good.
- **Cause:** The search for a track's next PID covered 8 MiB, which was shorter than the 1.5 s that tell a new stream from a concurrent one. Later scans started from the stored corrections.
- **Fix:** The search covers 6 s on each side, and a successor must be audio of the same language that never overlaps the track. See [checked corrections](../checked-corrections.md) for the general check and the healing.
- **Test:** `moved_audio_test.cpp`, `tests/system/test_scan_moves.py`.
- **Cost:** Each corrected film is read again, at least twice, after an upgrade that changes the profile.

# RP8: of two audio tracks that move together, the second falls silent

- **Found by** the tester who reviewed the playback fixes (a model).
- **Symptom:** After English and French both moved to new PIDs, French was silent.
- **Cause:** The parser holds a track's last frame until the end of the file, so the track's end is recorded as two gaps. Each took a successor, so both new PIDs continued the first track.
- **Fix:** The check lists all possible moves, and then gives a track one successor at a time. It prefers the PID to which the later program map table gives the track's language.
- **Test:** `MovedAudioTest.TracksThatMoveTogetherKeepTheirLanguages`.
- **Cost:** The scan opens each candidate PID, and not only the first.

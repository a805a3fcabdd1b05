# SG9: a stretched track is offered as a copy

- **Found by** the segments tester (a model).
- **Symptom:** A dub whose drift was about a whole number of frames had `audio-0-source`, with none of the film's own frames.
- **Cause:** Only the first 50 ms and the last packet were compared with the frame grid.
- **Fix:** The scan compares every timestamp, and withdraws the copy if most are off the grid. One more sample would miss every second such film, and cost each a round trip.
- **Test:** `alternate_choice_test.cpp`. `ScanTest`'s stretched AAC had this bug too, and now expects the correction.
- **Cost:** Until its scan, such a film still lists the copy, whose sound is right.

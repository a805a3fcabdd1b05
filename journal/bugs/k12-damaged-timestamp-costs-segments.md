# K12: One damaged timestamp costs `source` two segments

- **Found by:** on record in `irregular-films.md`
- **Symptom:** A frame that is 1,000 s off made its segment and the following ones of its keyframe interval `source_damaged`,
  and a plain link left them out.
- **Cause:** The frame ended its segment early and began the next, and both were refused for its time.
- **Fix:** A frame outside the keyframe interval of the packets before and after it gets the nearest gap among their times,
  which keeps the order of B-frames.
- **The last interval:** Indexing took such a frame for the film's end, so the film was 1,000 s too long and had no `source`.
  It now ignores up to eight late frames if over 16 frames follow them in the file, or if a constant rate has a gap for them.
- **Keyframes:** One whose time is not between those of its neighbours in the file is left out of the index, and is repaired
  like any frame.
- **Runs:** Up to 300 consecutive frames of one interval, as after damage to a cluster's timestamp, get the free times in the
  order of their own (`ARunOfDamagedTimestampsKeepsItsOrder`).
- **Not covered:** Runs across keyframes were [fixed later](../scanned-audio.md#timestamps-across-keyframes). A late
  time of the frame that is shown last otherwise gives a valid file with a still picture, and plays as in FFmpeg.
  A plain link still never
  changes to a transcode, for the reasons in `plain-links.md`.
- **The last frames:** Their timestamps alone can be those of an intact film that omits a frame and ends with a still picture, as a
  reviewing tester (a model) showed (`AnOmittedFrameDoesNotRemoveTheFinalStillPicture`). After a pause among the last 16 frames,
  indexing now decodes the last keyframe interval, up to 600 frames and 32 MiB. A late frame is damaged if the decoder outputs it before an
  earlier one, or if a Matroska header's duration ends before the pause
  (`ADamagedTimestampAmongTheLastReorderedFramesDoesNotExtendTheFilm`, `ALastTimestampAfterTheStatedDurationDoesNotExtendTheFilm`).
- **Failed attempt:** The window first began three keyframes before its end. With keyframes in quick succession that was after
  intact frames, which then got wrong times, as a reviewing tester (a model) showed. It now begins from the frame's own time
  (`KeyframesInQuickSuccessionLeaveEveryTimestampAsItIs`).
- **The transcode:** In place of an interval of H.264, HEVC or VP9, FFmpeg decoded none of its 48 frames correctly, also with its
  init segment in front. Parameter sets inside the samples could help only H.264, and would change the bytes of both renditions.
- **Test:** `AFrameWithADamagedTimestampGetsTheTimeThatItsNeighboursLeaveFree`,
  `ADamagedTimestampInTheLastKeyframeIntervalDoesNotExtendTheFilm` and `AKeyframeWithADamagedTimestampCostsOnlyItsSeekPoint` in
  `tests/unit/libav/source_fidelity_test.cpp`.
- **Cost:** After a hole, the remuxer reads on to the next keyframe.

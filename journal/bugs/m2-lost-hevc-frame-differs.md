# HEVC with a lost frame differed from the reference

- **Found by:** the media tester (a model).
- **Symptom:** 12 of 15 served segments differed from the reference.
- **Cause:** FFmpeg replaces a lost reference frame with a grey one, which overwrote the damage detector's sentinels. It
  does not initialize that frame's motion vectors, which come from a pool that frame threads share.
- **Fix:** A second buffer for one HEVC packet counts as damage, so the segment is decoded by a new decoder on one
  thread.
- **Test:** `DecoderStateTest.ALostHevcReferenceFrameDoesNotMakeOutputDependOnHistory`. A first version with another
  film passed without the fix.
- **Cost:** Such segments are decoded twice.

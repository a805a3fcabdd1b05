# SG1: HLG by an SEI message flickers in the ladder

- **Found by** the segments tester (a model).
- **Symptom:** One frame in four of such H.264 was tone-mapped, and served segments differed from the reference.
- **Cause:** libavcodec keeps the message per frame thread, and skipped packets of the pre-roll change the thread that a frame gets.
- **Fix:** `VideoDecoder` voids the message in the packet and labels each frame itself. The index has the first keyframe's value for encoders that send it once. That value counts like a container's label: at first it overrode any BT.2020 part, which a reviewer's joined HLG and PQ film showed to be wrong.
- **Test:** `picture_labels_test.cpp`, `request_order_test.cpp`.
- **Cost:** Each packet's NAL units are listed once more. Profile revision 22.

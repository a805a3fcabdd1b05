# SG11: an SDR bitstream is tone-mapped

- **Found by** the segments tester (a model).
- **Symptom:** A film whose container alone stated PQ was tone-mapped, and offered as HDR10.
- **Cause:** Three places preferred the container's HDR label even to an explicit SDR label.
- **Fix:** All three call `resolve_transfer()`.
- **Test:** `picture_labels_test.cpp`.
- **Cost:** None.

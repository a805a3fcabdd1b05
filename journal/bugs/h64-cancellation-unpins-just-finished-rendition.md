# H64: a cancellation unpins a rendition that had just been prepared

- **Found by** a tester of the fixes (a model).
- **Symptom:** As H63, if the second `prepare` followed the first immediately.
- **Cause:** The finished preparation was still in the record, so the second request inherited its empty `earlier_renditions`.
- **Fix:** A request that extends a preparation adds that preparation's complete renditions to `earlier_renditions`.
- **Test:** `test_cancellation_keeps_an_earlier_rendition_pinned_while_its_segments_are_unreachable[request]`.
- **Cost:** Such a request counts the saved segments once more, before its write.

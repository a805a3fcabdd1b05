# LK20: A film without `source` has no surround group

- **Found by:** the links tester (a model)
- **Symptom:** A DVD's AC-3 5.1 was not offered.
- **Cause:** The group was listed only beside `source`.
- **Fix:** Every adaptive offer has it.
- **Test:** `FilmWithoutSourceHasASurroundGroup` in `tests/unit/edge/link_offer_test.cpp`.
- **Cost:** None.

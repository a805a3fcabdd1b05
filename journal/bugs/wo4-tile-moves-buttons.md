# WO4: a tap on "Prepare" is lost

- **Found by** a tester (a model).
- **Symptom:** On a phone, 8 of 20 taps within a second of "Kept" sent no request. It had also failed a run of CI (KN59).
- **Cause:** The first kept film added a seventh tile, which moved the list by 59 px. Problems and the outcomes of uploads grow
  above the list too, and the browser anchored its scrolling on those.
- **Fix:** The tile always shows, and nothing above the lists is a scroll anchor, so the browser holds the list in place. Safari
  has no scroll anchoring; there, and on a page that is not scrolled, a new problem still moves the list.
- **Test:** `browser/test_operator_aim.py`: `keepButtonsInPlace`.
- **Cost:** None.

# RP6: a PQ part after an HLG part is tone-mapped as HLG

- **Found by** the tester who reviewed the playback fixes (a model).
- **Symptom:** In joined MPEG-TS, the ladder of the PQ part had a mean RGB error of 7 of 255.
- **Cause:** The index keeps the first part's SEI message with alternative transfer characteristics, and it overrode the label of every BT.2020 frame.
- **Fix:** That message counts like a container's label, so only where the frame's is unspecified or BT.2020.
- **Test:** `PictureLabelsTest.HlgByAnSeiMessageDoesNotOverrideTheLabelOfAnAppendedPart`.
- **Open:** An SDR part with the BT.2020 label is still mapped as HLG, as in 0.4.0. Its keyframes look like those of a film that sends the message once.

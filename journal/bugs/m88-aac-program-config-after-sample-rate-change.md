# M88: AAC with a program config element has the wrong pitch after a sample rate change

- **Found by:** the tester of the media fixes (a model)
- **Symptom:** After AAC at 48 kHz, a tone of 440 Hz in AAC 5.1(side) at 44.1 kHz measures 479 Hz from the second segment after the join.
- **Cause:** The sample rate was taken from the ADTS header only after a change of the codec. Otherwise a decoder with new
  extradata kept the stream's initial rate.
- **Fix:** Every ADTS frame that needs a program config element gets the rate of its own header.
- **Test:** `AacWithAProgramConfigKeepsItsPitchAfterASampleRateChange` in `tests/unit/libav/decoder_state_test.cpp`.
- **Cost:** The encoder profile's revision is 16.

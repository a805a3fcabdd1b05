# SG5: surround sound in MP4 is offered only in stereo

- **Found by** the segments tester (a model).
- **Symptom:** 5.1 AAC with a program config element, DTS and Vorbis had no surround rendition.
- **Cause:** The channels came from the sample entry, in which FFmpeg states 2.
- **Fix:** Indexing decodes the first frames of each track that it does not copy. The scan also finds AC-3 that gains channels later in such a track.
- **Test:** `alternate_choice_test.cpp`.
- **Cost:** Indexing reads and decodes the first 50 ms of those tracks.

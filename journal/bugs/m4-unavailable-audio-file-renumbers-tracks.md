# An unavailable audio file renumbered the tracks

- **Found by:** the media tester (a model).
- **Symptom:** The second dub was served as `audio-1`, whose reference is the first dub.
- **Cause:** Tracks were numbered consecutively over the files that indexing could read.
- **Fix:** A track's number follows from its file's index among all matching files, which the torrent's file list
  decides. A file's further tracks continue in steps of the file count.
- **Test:** `AudioFilesTest.ATrackIdDoesNotDependOnTheContentOfOtherFiles`.
- **Cost:** Numbers can have gaps. They change for a film with several audio files of which an earlier one is unusable
  or any has several tracks.

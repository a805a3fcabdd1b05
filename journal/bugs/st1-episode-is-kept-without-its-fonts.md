# ST1 and ST7: an episode that waits for its turn counts as stalled, and loses its fonts

- **Found by** a tester (a model).
- **Symptom:** Later episodes of a pack were `film_not_kept` while the seeder sent at its full rate. A finished episode was kept
  without its font and poster, for good.
- **Cause:** Progress was measured for each film, although the films of a torrent share its peers. The files beside a film came
  after the video of every other episode, so they got nothing for 2 minutes.
- **Fix:** The swarm reports when any file of the torrent last gained bytes, and only its absence is a stall. The files beside a
  film precede the video of unwatched films.
- **Test:** `DownloadTest.FilmThatWaitsForOthersOfItsTorrentHasNotStalled`,
  `WatchedFilmsPrecedeSidecarsWhichPrecedeUnwatchedFilms`.
- **Cost:** An episode whose pieces no peer has is reported only once the rest of its torrent has stopped too. A font that was
  abandoned earlier is fetched only after `release` and `keep`.

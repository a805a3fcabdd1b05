# D90: a film that is kept without a font or poster file serves no fonts and no poster

- **Found by** the tester of the core (a model).
- **Symptom:** `/fonts` gave `hold_timeout` for ever, also for the fonts inside the film, the poster stayed 404, and
  each request made the kept film join its dead swarm.
- **Cause:** The library left these files out of "whole", but the jobs that read them still waited for the swarm.
- **Fix:** A job asks the library whether the film was kept without the file, by the rule that decides "whole", and then
  continues without it.
- **A failed attempt** asked only once. The poster's job begins before the film is kept, and repeated requests kept it waiting.
- **A regression,** which a tester of the fix (a model) found: the first version never asked the swarm, so `/fonts` lacked a font
  that a seeder had by then. A job now asks for 30 s first. Counting that time per call failed, because each
  change of priority repeats the call.
- **Second fix:** That attempt made a `kept` film join its swarm whenever its fonts were made. The record now has
  `has_abandoned_optional_files` once their download has timed out, and from then on a job omits them at once.
- **By design:** If a restart or another film's turn ends the download before its timeout, a job still asks the swarm for 30 s, so
  the finder's script still fails its last condition. The host's state is then the same as in the regression above, where it
  must ask. Only reporting `kept` after the timeout would satisfy both, and
  `StoredFilmIsKeptWithoutItsPosterButNotWithoutItsSubtitles` requires that state within 30 s.
- **Tests:** `test_film_that_is_kept_without_a_font_*`. `joins_no_swarm` was deleted: it required the opposite of
  `gets_it_from_a_swarm_that_has_recovered` from the same state, and a font that can still be had is worth 30 s of asking. `serves_the_rest` again
  requires the fonts from one request, and now also no swarm after a restart.
- **Cost:** One more member of a film's record. A file that appears after the timeout is fetched only after `release` and `keep`,
  and saved fonts or a saved poster do not gain it.

# LB9: a full disk blocked kept films

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** a host without room for the cache answered `hold_timeout` for every kept film.
- **Cause:** an evicted index had to be saved again before it was used, and `disk_full` was retried without end.
- **Fix:** the rebuilt objects of a ready film are used unsaved if they do not fit.
- **Tests:** `test_kept_film_plays_after_the_quota_has_left_no_room_for_its_index`.
- **Cost:** such a host indexes a film again for each init segment that it is asked for.

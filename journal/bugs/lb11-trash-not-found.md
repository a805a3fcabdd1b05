# LB11, LB14, TO9: the trash was judged by ranks and clocks

- **Found by** testers, which are models, on 0.4.0.
- **Symptom:** after growth from 2 to 30 hosts, `undelete` found no copy; after a long downtime, the trash was not listed; and a released film that had given way was undeleted without a byte.
- **Cause:** only the first 16 hosts were asked, the list filtered by the wall clock, and a release clears `was_kept`.
- **Fix:** every host is asked what its trash has and for how long. The refusal covers released films.
- **Tests:** `TrashTest.TrashIsListedWhileAnyHostHasItWhateverTheClockAndTheFleetsSize`, `test_film_whose_trash_has_given_way_cannot_be_undeleted`.
- **Cost:** one call to each host for a list, reused for 10 ms a host (30 s on 3,000 hosts, by calculation).

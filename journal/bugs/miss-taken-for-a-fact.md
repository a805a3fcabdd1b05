# One miss or failure selects the costliest path

- **Found by** a model that reviewed the design.
- **Symptom:** An edge with a copy waited for its own hung workers beside an idle holder. By reading, one failed segment had a film's segments planned and
  saved for 10 s, and a slow replica had an index rebuilt.
- **Cause:** A host with a copy listed only itself, and impaired hosts were left out. Any failed round barred the film. An index counted as missing 100 ms after one miss.
- **Fix:** The placed holders follow the own copy, and impaired hosts rank last. A failed round bars only its segment, unless a holder lacked the capacity or the
  previous round has failed too. An index is rebuilt only after an exhaustive fetch.
- **Test:** `test_other_holder_overtakes_an_edge_whose_workers_hang` in `tests/system/test_kept_film_resources.py`, `RemuxingSegmentsTest` in
  `tests/unit/jobs/unsaved_segments_test.cpp`, and `IndexOnASlowReplicaIsNotRebuilt` in `tests/unit/indexing/indexing_test.cpp`.
- **Cost:** An index that is really lost takes one more round of calls, or the time in which a silent replica is suspected.

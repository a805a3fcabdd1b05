# C1: added again uses old caches

- **Found by** the media, connectors, planner, storage and operations testers (models).
- **Symptom:** After `remove` and `add`, another episode's segments were saved and served.
- **Cause:** Caches and segments were keyed by film id.
- **Fix:** The record holds its choice of files, and a tag of it is part of segment keys, links and source reads.
- **Test:** `tests/system/test_film_identity.py`.
- **Cost:** New record members. In a rolling upgrade, a pack or film of several files that is added again cannot play through hosts of 0.3.0.

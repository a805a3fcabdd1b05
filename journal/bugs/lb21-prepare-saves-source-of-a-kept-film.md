# LB21: `prepare` saves a kept film's `source`

- **Found by** the project's own list of limits.
- **Symptom:** Segments that nobody reads were saved and pinned, and could evict other films' prepared ones.
- **Cause:** The default was every video rendition, but a kept film's holders make `source` on request.
- **Fix:** The API's default leaves `source` out if the film is kept. `--rendition source` still saves it.
- **Test:** `test_kept_film_resources.py`: `test_preparation_does_not_save_source`. `test_segments_get_two_replicas_beside_a_full_disk` now names the five renditions that it had by default.
- **Cost:** A film that is released later has no prepared `source`. One that becomes kept during its preparation still gets it.

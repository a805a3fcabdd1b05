# H65: a cancellation unpins a rendition whose completion was never recorded

- **Found by** the swarm developer (a model), while fixing H64.
- **Symptom:** As H64, if the segments became unreachable before both the runner's next pass and the second `prepare`.
- **Cause:** `prepare` exited on a segment count, which writes nothing, and later counts treat unreachable segments as
  missing.
- **Fix:** Before it reports success, the command has the completion recorded, by a `POST` with `should_start` set to
  false. Waiting for the runner would also wait for other renditions and films.
- **Test:** `test_cancellation_keeps_an_earlier_rendition_pinned_while_its_segments_are_unreachable[none]`.
- **Cost:** One more write to the catalogue, so a finished `prepare` waits while etcd is down. A host of 0.3.0 ignores
  the new member and repeats the preparation, which encodes nothing.

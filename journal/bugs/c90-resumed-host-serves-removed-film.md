# C90: a resumed host serves a removed film

- **Found by** the core tester (a model).
- **Symptom:** A host that was frozen during a removal, and resumed while etcd was down, served the film for up to 13 s.
- **Cause:** C11's fix covered only a start. After a pause, a host took only the revocations from its peers.
- **Fix:** After a pause of 3 s or more, a host also copies later catalogue entries before it admits a viewer.
- **Test:** `ResumedHostTest`.
- **Cost:** Up to eight calls after a pause. A silent peer delays the first requests by up to 1 s; a copy that takes
  longer ends in the background.

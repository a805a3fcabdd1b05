# V122: waiting tabs hold all of a browser's connections

- **Found by** the clients tester (a model).
- **Symptom:** While two Chromium tabs waited for a slow swarm, seeks in a kept film took 4 to 6 s in a third, and 11 s
  beside three.
- **Cause:** Tabs share six HTTP/1.1 connections to a host, and each waiting player holds up to four for 7 s.
- **Still open:** No fix was tried. The tabs would have to share a budget of requests, or the host would have to speak
  HTTP/2, as the nginx configuration does.
- **Test:** `test_shared_connections.py`, an expected failure.

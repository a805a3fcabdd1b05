# V122: waiting tabs hold all of a browser's connections

- **Found by** the clients tester (a model).
- **Symptom:** While two Chromium tabs waited for a slow swarm, seeks in a kept film took 4 to 6 s in a third, and 11 s
  beside three.
- **Cause:** Tabs share six HTTP/1.1 connections to a host, and each waiting player holds up to four for 7 s.
- **Fix:** A waiting player states its playhead every second. If that has no reply after 0.5 s, the player aborts the requests that
  have been held for a second, and repeats them after the reply. The freed connections go to whatever the browser has queued.
- **Not built:** A budget that the tabs share needs Web Locks, which plain HTTP lacks. One held request per player would fetch a dub
  only after the picture, also in a single tab, and six tabs would still take every connection.
- **Test:** `test_shared_connections.py`. Beside four waiting players, a request had to wait until six holds had ended, and now for none.
- **Cost:** A late statement may also mean a slow link, where a held request is then repeated needlessly. The minimum hold grows with
  the time that the statement took after a release, so that such a request still completes. With `https`, nothing is aborted.

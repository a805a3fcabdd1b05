# V48: WebKitGTK without compositing can deadlock at a seek

- **Found by:** CI, once, in `test_webkit_continues_at_the_position_and_rate_of_a_wait`
- **Symptom:** The page runs no more script. A loop of that test's actions on overloaded cores hung 2 times in 110.
- **Cause:** In both backtraces, the video sink's thread waits inside WebKit's repaint callback, while the main thread waits for a
  lock in GStreamer's base library: once in a flush, and once in WebKit's own bus handler. Both came before the seek of
  `WaitCorrector`.
- **Fix:** None is possible in a page: a script cannot tell when a repaint is pending, and every seek flushes. Users have compositing
  unless they turn it off, so the tests have it too, except for one non-strict xfail ([measurements](../overloaded-browsers.md)).
- **Test:** `test_webkit_runs_scripts_after_many_seeks` in `tests/system/browser/test_embedding.py`. It never showed the deadlock in 2,640
  seeks without compositing.

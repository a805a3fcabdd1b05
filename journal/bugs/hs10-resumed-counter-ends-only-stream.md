# HS10: a resumed host ends a member's only stream

- **Found by** the history tester (a model).
- **Symptom:** After the counting host had hung, members' only streams got `stream_limit`.
- **Cause:** Queued reports were dated by their arrival, so consecutive streams looked simultaneous.
- **Fix:** Two streams overlap only if both have played a second after the first report of each arrived. That needs no
  clock and no change of the call.
- **Test:** `stream_limit_test.cpp`: `ReportsThatArriveTogetherShowNoOverlap`.
- **Cost:** A stream can be displaced one report, 2 s, later.

# MB2: a resumed host replaces a later position

- **Found by** a tester (a model).
- **Symptom:** A viewing's host hung for 20 s, and the member stopped at 401 s elsewhere. When it resumed, every host had 107 s. A
  second tester found the same (HS2).
- **Cause:** The scan clocked the outdated statement, and dated the result with the present time. A link's home did that with the
  reports that had waited in its socket.
- **Fix:** [Event timestamps](../event-timestamps.md): the host that receives a statement or a read dates it, and the date travels
  with it.
- **Test:** `position_date_test.cpp`: `AResumedHostDoesNotReplaceALaterPosition`,
  `ALinksReadsThatWaitedForItsHomeDoNotReplaceALaterPosition`.
- **Cost:** About 55 bytes in each exchange of a viewing's register.

# HS5: an abandoned write undoes a later one

- **Found by** a tester (a model).
- **Symptom:** A `PUT` waited in the socket of a hung host, and its client repeated it elsewhere and went on. The resumed host ran
  it last.
- **Cause:** The guard against requests whose client has gone covered only operators and `DELETE`.
- **Fix:** It covers every write but a viewing's close, and a `PUT` is dated before it waits for anything.
- **Test:** `position_date_test.cpp`: `AWriteWhoseClientHasDisconnectedChangesNothing`.
- **Cost:** A client that closes its sending side before the reply gets `cancelled` for a member's write, as operators already
  did.

# D121: a snapshot undoes a retirement in an emptied etcd

- **Found by** the operations tester (a model).
- **Symptom:** etcd lost its data, a host drained, and an earlier snapshot was restored. `status` reported that host as
  lost until `status --forget`.
- **Cause:** A retirement wins only with both a higher revision and a later time (D44), and an emptied etcd has low
  revisions.
- **Still open:** No fix was built. Deciding by time alone would hide a real loss after a clock is set back, which is
  worse than this false alarm. A complete fix needs etcd's epoch in each roster entry and in each registration that a
  host remembers.
- **Test:** `RosterTest.SnapshotUndoesNoRetirementFromAnEmptiedEtcd`, an expected failure.

# D73: the loss of etcd's data hides a lost host

- **Found by** the operations tester (a model).
- **Symptom:** After etcd had lost its data or been restored, a restart of the surviving host made a film `kept` with one copy.
- **Cause:** Hosts wrote retirements back to the roster, but not members.
- **Fix:** The `hosts` file has the members. One that is not registered is written back over a missing entry or an earlier
  retirement.
- **Test:** `RosterTest`: `HostThatIsLostWithTheDataOfEtcdCountsUntilItIsForgotten`,
  `SnapshotFromTheMiddleOfARestartHidesNoLaterLoss`.
- **Failed attempt:** Without also writing retirements back over missing entries, a host that had missed one made that host lost,
  as the catalogue tester (a model) found. Entries that are written back now keep their first revision for comparisons
  (`HostThatMissedARetirementMakesNobodyLostAfterEtcdLosesItsData`).
- **Cost:** A new member of the `hosts` file. A data directory that moves to another fleet brings its former peers as lost
  hosts, unless that file is deleted.
- **Still open:** A host that was stopped while etcd lost its data reports a host that was lost meanwhile only one lease after its
  own start. Under a new epoch, a missing registration may be that of a live host that has yet to register again, and the
  restarted host cannot tell for how long etcd has worked. Dropping such hosts at once would repair around live ones, so the
  delay stays. `test_host_that_missed_the_loss_of_the_data_of_etcd_reports_a_lost_host_at_its_start` is expected to fail.

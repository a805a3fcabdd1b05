# C72: a host from another fleet deletes or replaces a kept film

- **Found by** the operations tester (a model), partly as regressions of C51 and C61.
- **Symptom:** Without a fault, hosts moved from a trial fleet. The fleet's kept film was deleted if the trial had removed it and had
  it from the fleet's export, or if a host that still had it joined first. It also took the trial's `release` or choice of files.
- **Cause:** The moved host's entries were merged like those of a host that returns after a loss of etcd's data.
- **Fix:** The documented step of a move, the deletion of the `hosts` file, tells the cases apart. If etcd's epoch differs too, all
  entries count as those of a single host. Until the host knows the epoch, it gives its peers none.
- **Option not built:** A fleet id in etcd. An empty host that starts first after a loss would create another, which brings C51 back.
- **See also** C80 and C81, regressions whose fixes narrow this one.
- **Test:** `FleetChangeTest`.
- **Cost:** A marker file. A host that loses its `hosts` file while a snapshot is restored writes back no later change, except a film
  that the snapshot lists as removed. If an operator omits the deletion, the bug remains (C64).

# KN26, TO5: the fleet lost its identity with etcd's data

- **Found by** the seeded histories (KN26), and a tester, which is a model (TO5).
- **Symptom:** without `cluster.fleet_id`, an emptied etcd made a new fleet, which could undo titles and removals.
- **Cause:** no disk could give etcd an id, so that a trial fleet would not take its original's.
- **Fix:** the file `fleet-id` gives the id back, but only under the same host address, key prefix and URL of etcd. It also replaces the random id of a host with an empty disk that started first, while etcd has no film.
- **Tests:** `DefaultFleetIdTest.*`; half of the histories use it.
- **Cost:** a trial fleet at the very addresses of the original is the same fleet.

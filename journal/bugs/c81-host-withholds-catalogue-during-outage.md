# C81: a host without its `hosts` file withholds its catalogue while etcd is down

- **Found by** the tester of the catalogue's fixes (a model), as a regression of C72.
- **Symptom:** Its peer with an old disk served a removed film and lacked a new one.
- **Cause:** The host gave its peers no entries until it had read etcd.
- **Fix:** It withholds them only while it is registered in etcd, which is how another fleet's hosts learn its address.
- **Test:** `FleetChangeTest.HostWithoutItsHostsFileSharesItsEntriesWhileEtcdIsDown`.
- **Cost:** C72 does not cover a moved host that starts during an outage of etcd at an address that the fleet knows.

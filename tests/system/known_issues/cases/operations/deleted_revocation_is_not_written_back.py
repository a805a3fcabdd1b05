"""Hosts must write their revocations back when etcd loses its keys without a restart (`etcdctl del --prefix`).

--control restarts etcd with an empty data directory instead.
"""

import time

from fleet_harness import Etcd, IS_CONTROL, SIMULATED_ENCODER, poll_until, report_result, start_fleet, wait_until

etcd = Etcd()
hosts = start_fleet(3, *SIMULATED_ENCODER, etcd_url=etcd.url)
hosts[0].run_command("revoke", "--member", "ada")
time.sleep(3)
etcd.restart_without_data() if IS_CONTROL else etcd.run_etcdctl("del", "--prefix", "/playhead/")


def count_keys(name):
    return len(etcd.run_etcdctl("get", "--prefix", f"/playhead/v1/{name}/", "--keys-only").split())


wait_until(lambda: count_keys("hosts") == 3)
report_result({"revocation_count": 1}, {"revocation_count": poll_until(lambda: count_keys("revocations"), 60)})

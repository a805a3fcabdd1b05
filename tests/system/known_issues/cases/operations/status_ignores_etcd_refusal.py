"""Hosts that etcd refuses must log etcd_unavailable, and `status` must exit with 1.

Authentication is enabled under a running fleet with the commands of docs/etcd.md, before the hosts have their
user. --control leaves out `auth enable`, and expects a healthy fleet.
"""

import time

from fleet_harness import Etcd, IS_CONTROL, SIMULATED_ENCODER, report_result, start_fleet

etcd = Etcd()
hosts = start_fleet(3, *SIMULATED_ENCODER, etcd_url=etcd.url)
for command in (
    "role add playhead",
    "role grant-permission playhead --prefix readwrite /playhead/",
    "user add playhead:password",
    "user grant-role playhead playhead",
    "user add root:password",
    "user grant-role root root",
):
    etcd.run_etcdctl(*command.split())
if not IS_CONTROL:
    etcd.run_etcdctl("auth", "enable")
time.sleep(30)
add = hosts[0].run_command("add", "magnet:?xt=urn:btih:" + "a" * 40, check=False)
status = hosts[0].run_command("status", check=False)
print(f"add exited with {add.returncode}: {add.stderr}{status.stdout}{status.stderr}")
is_refused = add.returncode != 0
assert is_refused != IS_CONTROL
report_result(
    {"status_exit_code": int(is_refused), "is_logged": is_refused},
    {"status_exit_code": status.returncode, "is_logged": any(host.read_events("etcd_unavailable") for host in hosts)},
)

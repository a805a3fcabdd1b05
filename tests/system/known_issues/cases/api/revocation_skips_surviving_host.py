"""While etcd is down, a revocation must spread to every host that reaches the one that took it.

etcd and two of four hosts are killed, as when two machines that run both fail. The two are neighbours in order of
address. --control kills two hosts that are not neighbours.
"""

import time

from access_lab import Etcd, IS_CONTROL, report_result, send_request, start_fleet

etcd = Etcd()
hosts = sorted(start_fleet(etcd.url, 4), key=lambda host: host.port)
token = hosts[0].create_token("viewer", "--member", "ada")
revoking_host = hosts[2 if IS_CONTROL else 3]
etcd.process.kill()
for host in hosts[1:]:
    if host is not revoking_host:
        host.kill()
time.sleep(5)
reply = revoking_host.call_admin("POST", "/v1/revocations", {"member": "ada"})
assert reply.status == 202, reply
time.sleep(30)
reached_count = sum("error" not in entry for entry in hosts[0].call_admin("GET", "/v1/hosts").parse_json()["hosts"])
assert reached_count == 2, reached_count
codes = [send_request("GET", host.url + "/v1/films", token=token).code for host in (revoking_host, hosts[0])]
report_result(set(codes) == {"401 unauthorized/member_revoked"}, "401 on both surviving hosts", f"{codes} after 30 s")

"""A revocation that is answered with 202 must spread to the other hosts within 5 s.

By default etcd has reached its quota, so it answers reads and watches and refuses writes. With --cut-off, etcd is
healthy, and only the host that takes the command cannot reach it. --control stops etcd for all hosts instead,
which also gives a 202.
"""

import os
import subprocess
import sys
import time

from access_lab import (
    Etcd,
    Host,
    IS_CONTROL,
    TcpProxy,
    make_film,
    report_result,
    send_request,
    serve_film,
    wait_for_fleet,
)

etcd = Etcd("--quota-backend-bytes", 4_000_000)
proxy = TcpProxy(etcd.port)
hosts = [Host("--etcd", proxy.url if index == 0 else etcd.url, name=f"host{index}") for index in range(3)]
wait_for_fleet(hosts)
film_id = hosts[1].add_film(serve_film(make_film(20)).torrent_path)
token = hosts[0].create_token("viewer", "--member", "ada")


def open_link():
    return hosts[1].open_viewing(token, film_id, original=True)["file_url"]


file_url = next((url for url in (open_link() for _ in range(100)) if not url.startswith(hosts[0].url)))

if IS_CONTROL:
    etcd.process.kill()
    time.sleep(4)
elif "--cut-off" in sys.argv:
    proxy.cut()
else:
    for index in range(100):
        result = subprocess.run(
            ["etcdctl", "--endpoints", etcd.url, "put", f"/filler/{index}"],
            input=b"x" * 500_000,
            capture_output=True,
            env={**os.environ, "ETCDCTL_API": "3"},
        )
        if b"database space exceeded" in result.stderr:
            break
        time.sleep(0.15)
    else:
        raise RuntimeError("etcd has not reached its quota")

result = hosts[0].run_command("revoke", "--member", "ada")
print(f"revoke: exit code {result.returncode}: {result.stderr.strip()}")
assert result.returncode in (0, 3)
revoked_at, is_ok = time.time(), True
for delay_s in (6, 30):
    time.sleep(max(0, revoked_at + delay_s - time.time()))
    opens = [send_request("POST", host.url + "/v1/viewings", {"film_id": film_id}, token).code for host in hosts]
    link = send_request("GET", file_url)
    print(f"after {delay_s} s: opens {opens}, link {link.code} with {len(link.body)} bytes")
    is_ok = is_ok and set(opens) == {"401 unauthorized/member_revoked"} and link.status == 410
report_result(is_ok, "401 on all three hosts and 410 for the link", f"after 30 s, opens {opens}, link {link.code}")

"""A host must follow etcd after its idle connections to etcd have been dropped silently.

In a network namespace of its own, nftables drops the packets of one host's etcd connections that have been idle
for 10 s, as a stateful firewall or NAT does after its idle timeout. New and active connections work throughout.
--control drops nothing.
"""

import os
import re
import subprocess
import sys
import time
from urllib.parse import urlsplit

from fleet_harness import (
    Etcd,
    Host,
    IS_CONTROL,
    Seeder,
    WORK_DIRECTORY,
    make_video,
    poll_until,
    report_result,
    send_request,
    start_fleet,
)

if not os.environ.get("IS_IN_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, *sys.argv],
        {**os.environ, "IS_IN_NAMESPACE": "1"},
    )


def drop_idle_connections(pid, server_port, minimum_idle_ms):
    listing = subprocess.check_output(["ss", "-tnpiHO", "dport", "=", str(server_port)], text=True)
    ports = [
        line.split()[3].split(":")[1]
        for line in listing.splitlines()
        if f"pid={pid}," in line and int((re.findall(r"lastrcv:(\d+)", line) or [0])[0]) >= minimum_idle_ms
    ]
    rules = "".join(
        f"tcp sport {port} tcp dport {server_port} drop; tcp sport {server_port} tcp dport {port} drop; "
        for port in ports
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table inet idle {{ chain input {{ type filter hook input priority 0; {rules}}}\n}}\n",
        text=True,
        check=True,
    )
    return len(ports)


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
seeder = Seeder()
torrents = [
    seeder.seed_content(
        make_video(f"{WORK_DIRECTORY}/content/Film.{index}.mkv", 6, frequency=300 + index), f"film{index}"
    )
    for index in range(2)
]
etcd = Etcd()
first, _ = start_fleet(2, etcd_url=etcd.url)
removed, renamed = (first.add_film(torrent) for torrent in torrents)
viewer_token = first.create_token("viewer", "--member", "ada")
first.wait_until_kept(renamed)
affected = Host(name="affected", etcd_url=etcd.url)
time.sleep(14)
if not IS_CONTROL:
    print("dropped connections:", drop_idle_connections(affected.process.pid, urlsplit(etcd.url).port, 10_000))
first.run_command("remove", removed)
first.run_command("rename", renamed, "New title")
first.run_command("revoke", "--member", "ada")
start_time = time.time()
poll_until(lambda: affected.list_film_ids() == [renamed], float(os.environ.get("TIMEOUT_S", 90)))
print(f"waited {time.time() - start_time:.0f} s for the removal")
time.sleep(5)
status = affected.run_command("status", check=False)
print(f"status exited with {status.returncode}\n{status.stdout}{status.stderr}")
opened = send_request(
    "POST", affected.url + "/v1/viewings", {"film_id": renamed, "position_s": 0, "rendition": "360p"}, viewer_token
)
if opened.status == 200:
    base_url = affected.url + urlsplit(opened.parse_json()["base_urls"][0]).path
    print(
        "status of a segment for the revoked member:", send_request("GET", base_url + "/360p/0.m4s?generation=1").status
    )
report_result(
    {"is_revoked_member_admitted": False, "removed_film_status": 404, "title": "New title"},
    {
        "is_revoked_member_admitted": opened.status == 200,
        "removed_film_status": affected.call_api("GET", f"/v1/films/{removed}").status,
        "title": affected.get_film(renamed)["title"],
    },
)

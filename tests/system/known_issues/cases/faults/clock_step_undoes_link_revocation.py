"""A host that once starts with its clock two days ahead deletes its link revocations, so an ended link works again.

The host runs without etcd. Only its own process sees the wrong clock. --control restarts it with the right clock.
"""

import signal
import time

from fleet_lab import run_case, send_request
from host_faults import install_clock, set_clock_offset


def check_revocation(lab, is_control):
    (host,) = lab.create_hosts(1)
    install_clock(host)
    host.start()
    link = host.call_admin(
        "POST", "/v1/viewings", {"film_id": lab.add_real_film(duration_s=40), "plain": True, "rendition": "360p"}
    ).parse_json()
    base_url = link["base_urls"][0]
    assert (
        send_request("DELETE", base_url).status == 200 and send_request("GET", base_url + "/360p/0.m4s").status == 410
    )
    for offset_s in (0 if is_control else 2 * 86400, 0):
        host.stop(signal.SIGTERM)
        set_clock_offset(host, offset_s)
        host.start()
        time.sleep(1)
    reply = send_request("GET", base_url + "/360p/0.m4s")
    return reply.status == 410, "410 for the ended link", f"status {reply.status} with {len(reply.body)} bytes"


run_case(check_revocation)

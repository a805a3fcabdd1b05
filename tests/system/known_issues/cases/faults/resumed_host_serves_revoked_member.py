"""A host that was paused for 3 s refuses viewers until it has the revocations of a current host, of etcd or of most
hosts.

A host is paused for 3.3 s, a member is revoked meanwhile (status 200), and the host resumes with no connection to
etcd or to any other host. It must refuse everyone with no_quorum. --control restarts the host in the same
partition instead of resuming it.
"""

import signal
import time
from collections import Counter

from fleet_lab import list_links, run_case, send_request


def check_resumed_hosts(lab, is_control):
    lab.start_fleet(6, etcd_member_count=3)
    film_id = lab.add_real_film(duration_s=60)
    host, outcomes = lab.find_owner(film_id), Counter()
    healthy_host = next(other for other in lab.hosts if other is not host)
    for number in range(4):
        token = lab.create_token("viewer", "--member", f"member{number}")
        file_url = send_request(
            "POST", host.url + "/v1/viewings", {"film_id": film_id, "original": True}, token
        ).parse_json()["file_url"]
        assert host.id in file_url and send_request("GET", file_url, headers={"Range": "bytes=0-9999"}).status == 206
        host.process.send_signal(signal.SIGSTOP)
        cut_id = lab.cut_links(list_links([host], lab.hosts + lab.etcd))
        assert healthy_host.call_admin("POST", "/v1/revocations", {"member": f"member{number}"}).status == 200
        time.sleep(3.3)
        if is_control:
            host.stop()
            host.start(should_wait=False)
        else:
            host.process.send_signal(signal.SIGCONT)
        time.sleep(15)
        link = send_request("GET", file_url, headers={"Range": "bytes=0-9999"})
        listing = send_request("GET", host.url + "/v1/films", token=token)
        outcomes[f"link {link.code}, token {listing.code}"] += 1
        lab.heal_links(cut_id)
        time.sleep(15.3)
    return (
        not any(" ok" in outcome for outcome in outcomes),
        "the revoked link and token are refused in 4 of 4 rounds",
        dict(outcomes),
    )


run_case(check_resumed_hosts)

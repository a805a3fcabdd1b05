"""Within 5 s of a revocation, every host that reaches the fleet refuses the member.

Hosts lose their connections to etcd, but still reach all other hosts, and a member is revoked through a healthy
host (status 200). The delay depends on the phase of each host's 2 s poll, so there are several rounds. --control
cuts no link.
"""

import time

from fleet_lab import list_links, run_case, send_request


def check_revocation_delay(lab, is_control):
    lab.start_fleet(6, etcd_member_count=3)
    film_id = lab.add_real_film(duration_s=60)
    delays_s = []
    for number, host in enumerate(lab.hosts[1:] * 2):
        token = lab.create_token("viewer", "--member", f"member{number}")
        assert send_request("GET", host.url + "/v1/films", token=token).status == 200
        # Any revocation restarts the poll. The sleep then selects the phase.
        assert lab.hosts[0].call_admin("POST", "/v1/revocations", {"member": "another-member"}).status == 200
        time.sleep(0.2 + 0.19 * number)
        cut_id = lab.cut_links([] if is_control else list_links([host], lab.etcd))
        revocation = lab.hosts[0].call_admin("POST", "/v1/revocations", {"member": f"member{number}"})
        assert revocation.status == 200
        delay_s = 0
        while (
            reply := send_request("POST", host.url + "/v1/viewings", {"film_id": film_id, "original": True}, token)
        ).status == 200 and delay_s < 20:
            delay_s = reply.start_time - revocation.end_time
            time.sleep(0.1)
        delays_s.append(round(delay_s, 1))
        lab.heal_links(cut_id)
    return (
        max(delays_s) <= 5,
        "no open succeeds later than 5 s after the revocation",
        f"last successful opens after {delays_s} s",
    )


run_case(check_revocation_delay)

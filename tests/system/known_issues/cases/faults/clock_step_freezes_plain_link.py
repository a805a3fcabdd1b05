"""After its host restarts with the clock stepped back by 60 s, a plain link no longer steers, and its seeks get 307
without end.

The film's owner is another host. Only the link's host sees the clock step. --control restarts it without the
step.
"""

from fleet_lab import run_case, send_request
from host_faults import install_clock, set_clock_offset


def check_link(lab, is_control):
    lab.start_fleet(3)
    film_id = lab.add_real_film()
    owner = host = lab.find_owner(film_id)
    while host is owner:
        base_url = owner.call_admin(
            "POST", "/v1/viewings", {"film_id": film_id, "plain": True, "rendition": "360p"}
        ).parse_json()["base_urls"][0]
        host = lab.find_host(base_url)
    install_clock(host)
    # The first restart stands for any pause of 60 s: the link's sequence is then taken from the wall clock.
    for offset_s, index in ((0, 50), (0 if is_control else -60, 200)):
        host.stop()
        set_clock_offset(host, offset_s)
        host.start()
        statuses = []
        while len(statuses) < 4 and 200 not in statuses:
            statuses.append(send_request("GET", f"{base_url}/360p/{index}.m4s").status)
        assert index == 200 or 200 in statuses
    return 200 in statuses, "200 after the restart", f"statuses {statuses}"


run_case(check_link)

"""A removed film is gone from every host, also from one that returns later, which never answers from an old disk.

One host of six is stopped, a film is removed, and the host starts again with its intact disk while etcd is down.
The five other hosts are current and reachable. --control leaves etcd running.
"""

import signal
import time

from fleet_lab import run_case, send_request


def check_removed_film(lab, is_control):
    lab.start_fleet(6)
    film_id = lab.add_real_film(duration_s=120)
    host = lab.find_owner(film_id)
    others = [other for other in lab.hosts if other is not host]
    time.sleep(2)
    host.stop(signal.SIGTERM)
    assert others[0].call_admin("DELETE", f"/v1/films/{film_id}").status == 200
    time.sleep(2)
    assert all(other.call_admin("GET", f"/v1/films/{film_id}").status == 404 for other in others)
    if not is_control:
        lab.etcd[0].kill()
    host.start()
    time.sleep(15)
    listing = send_request("GET", host.url + "/v1/films", token=lab.viewer_token)
    is_listed = film_id.encode() in listing.body
    opened = send_request("POST", host.url + "/v1/viewings", {"film_id": film_id, "original": True}, lab.viewer_token)
    got = f"is_listed={is_listed}, open {opened.status}"
    if opened.status == 200:
        content = send_request("GET", opened.parse_json()["file_url"], headers={"Range": "bytes=0-99999"})
        link = send_request(
            "POST",
            host.url + "/v1/viewings",
            {"film_id": film_id, "plain": True, "rendition": "360p"},
            lab.viewer_token,
        )
        segment = send_request("GET", link.parse_json()["base_urls"][0] + "/360p/7.m4s")
        got += (
            f", the film's file {content.status} ({len(content.body)} bytes), a newly encoded segment {segment.status}"
        )
    return not is_listed and opened.status != 200, "the removed film is neither listed nor opened", got


run_case(check_removed_film)

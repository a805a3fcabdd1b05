"""A closed viewing gets 410 unless two of its three hosts restart. Here only one restarts. --control restarts none."""

import signal
import time

from fleet_lab import Viewing, run_case, send_request

PATHS = [
    "/master.m3u8",
    "/360p/index.m3u8",
    "/360p/init.mp4",
    "/fonts",
    "/seek-point?rendition=360p&position_s=30&min_s=20&max_s=40",
]


def check_closed_viewing(lab, is_control):
    lab.start_fleet(3)
    viewing = Viewing(lab.hosts[0], lab.add_real_film(duration_s=60), "360p")
    assert viewing.get_segment(0).status == 200
    assert send_request("DELETE", viewing.base_url).status == 200
    time.sleep(2)
    assert [send_request("GET", url + PATHS[0]).status for url in viewing.base_urls] == [410] * 3
    if not is_control:
        host = lab.find_host(viewing.base_url)
        host.stop(signal.SIGTERM)
        host.start()
    time.sleep(5)
    statuses = {path.split("?")[0]: send_request("GET", viewing.base_url + path).status for path in PATHS}
    return set(statuses.values()) == {410}, "410 for every path of the closed viewing", statuses


run_case(check_closed_viewing)

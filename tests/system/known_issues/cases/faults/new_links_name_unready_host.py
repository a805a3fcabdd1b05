"""While etcd is down, opens and playback continue, also when a film's owner restarts with an empty disk.

Every plain or original link that a healthy host opens afterwards names only the restarted owner, which refuses
all viewers until etcd returns. --control restarts the owner with its disk intact.
"""

import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fleet_lab import run_case, send_request


def check_links(lab, is_control):
    lab.start_fleet(6)
    film_id = lab.add_real_film(duration_s=120)
    owner = lab.find_owner(film_id)
    others = [host for host in lab.hosts if host is not owner]
    time.sleep(3)
    lab.etcd[0].kill()
    owner.stop()
    if not is_control:
        shutil.rmtree(owner.data_directory)
    owner.start()
    time.sleep(10)
    print("GET /healthz on the restarted owner:", send_request("GET", owner.url + "/healthz").status)

    def use_link(number):
        fields = {"original": True} if number % 2 else {"plain": True, "rendition": "360p"}
        opened = send_request(
            "POST", others[number % len(others)].url + "/v1/viewings", {"film_id": film_id, **fields}, lab.viewer_token
        ).parse_json()
        url, deadline = opened.get("file_url") or opened["base_urls"][0] + "/360p/0.m4s", time.time() + 30
        while (
            reply := send_request("GET", url, headers={"Range": "bytes=0-99"})
        ).status != 206 and time.time() < deadline:
            time.sleep(1)
        return (
            f"{'original' if number % 2 else 'plain'} link on {'the owner' if owner.id in url else 'another host'}:"
            f" {reply.code}"
        )

    with ThreadPoolExecutor(10) as pool:
        outcomes = Counter(pool.map(use_link, range(10)))
    return (
        all(outcome.endswith(": ok") for outcome in outcomes),
        "10 of 10 new links give bytes within 30 s",
        dict(outcomes),
    )


run_case(check_links)

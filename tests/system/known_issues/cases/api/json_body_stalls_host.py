"""A body within the limits must not stall the host for other viewers.

A viewer sends 25 statements of 63 kB at once, each with an unknown member that is an array of 21,000 empty
objects. --control sends empty arrays in their place, in bodies of the same size.
"""

import json
import time

from access_lab import Host, IS_CONTROL, make_film, report_result, run_in_thread, send_request, serve_film, wait_until

host = Host()
film_id = host.add_film(serve_film(make_film(20)).torrent_path)
base_url, other_url = (
    host.open_viewing(host.create_token("viewer", "--member", name), film_id)["base_urls"][0] for name in ("ada", "bob")
)
saved_url = other_url + "/360p/0.m4s?generation=1"
wait_until(lambda: send_request("GET", saved_url).status == 200)
statement = {
    "generation": 1,
    "sequence": 1,
    "position_s": 0,
    "state": "paused",
    "rendition": "360p",
    "extra": [[] if IS_CONTROL else {}] * 21_000,
}
body = json.dumps(statement, separators=(",", ":"))
assert len(body) < 65536
for _ in range(25):
    run_in_thread(lambda: send_request("PUT", base_url + "/playhead", body, timeout_s=120))
replies, end_time = [], time.time() + 5
while time.time() < end_time:
    replies.append(send_request("GET", saved_url, timeout_s=120))
    time.sleep(0.2)
slowest = max(replies, key=lambda reply: reply.duration_s)
report_result(
    slowest.duration_s < 4,
    "another member's saved segment within 4 s",
    f"{slowest.code} after {slowest.duration_s:.2f} s",
)

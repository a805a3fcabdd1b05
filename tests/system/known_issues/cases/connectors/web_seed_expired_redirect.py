"""A web seed redirects to a temporary URL (302). Once that URL has expired (410), the host never asks the web seed
again.

With --not-found-once there is no redirect, and the web seed answers one request with 404. With --control the
temporary URL does not expire.
"""

import sys
import time

from connector_lab import Host, HttpServer, IS_CONTROL, require_setup, run_case


def check_case(lab):
    film = lab.create_film("film.mkv", 60, "4M").read_bytes()
    is_single_404 = "--not-found-once" in sys.argv
    state = {"ticket": 1, "bytes_per_s": 100_000, "pending_404_count": 0}

    def handle_request(handler):
        if is_single_404 and state["pending_404_count"]:
            state["pending_404_count"] = 0
            handler.send_body(404)
        elif is_single_404:
            handler.send_file_range("film.mkv", state["bytes_per_s"])
        elif handler.path == "/film.mkv":
            handler.send_body(302, headers={"Location": f"/ticket-{state['ticket']}/film.mkv"})
        elif handler.path == f"/ticket-{state['ticket']}/film.mkv":
            handler.send_file_range("film.mkv", state["bytes_per_s"])
        else:
            handler.send_body(410)

    server, host = HttpServer(lab, handle_request), Host(lab)
    film_id = host.add_torrent(lab.create_torrent("film.mkv").write_file(web_seeds=[server.url]))
    require_setup(host.wait_for_index(film_id, 60) == "ready", "the film was not indexed")
    require_setup(isinstance(host.fetch_segment(film_id, 0, 60)[2], bytes), "the first segment was not served")
    if not IS_CONTROL:
        state.update(ticket=2, pending_404_count=1)
    time.sleep(3)
    state["bytes_per_s"], request_count = 0, len(server.requests)
    segment = host.fetch_segment(film_id, 45, 150)[2]
    got = (
        "a segment"
        if isinstance(segment, bytes)
        else f"{segment} for 150 s, swarm state {host.last_swarm.get('state')}"
    )
    return (
        isinstance(segment, bytes) and host.fetch_original(film_id) == film,
        "a segment at 45 s from the working web seed",
        f"{got}, {len(server.requests) - request_count} further requests to the web seed",
    )


run_case(check_case)

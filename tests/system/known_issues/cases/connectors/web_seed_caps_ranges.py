"""A web seed that answers each range with at most 64 KiB and a true Content-Range. --control has no such limit."""

import re

from connector_lab import Host, HttpServer, IS_CONTROL, run_case


def check_case(lab):
    content = lab.create_film("film.mkv", 40).read_bytes()

    def send_range(handler):
        first, last = map(int, re.findall(r"\d+", handler.headers["Range"]))
        last = last if IS_CONTROL else min(last, first + (64 << 10) - 1)
        handler.send_body(206, content[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(content)}"})

    web_seed, host = HttpServer(lab, send_range), Host(lab)
    film_id = host.add_torrent(lab.create_torrent("film.mkv", piece_size=1 << 21).write_file(web_seeds=[web_seed.url]))
    state = host.wait_for_index(film_id, 15)
    is_served = state == "ready" and host.fetch_original(film_id, 15) == content
    return is_served, "the film is served", f"state {state}, is_served={is_served}, {len(web_seed.requests)} requests"


run_case(check_case)

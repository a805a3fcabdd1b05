"""A web seed serves one request at a time, after 50 ms, and answers concurrent ones with 503, like nginx's
`limit_conn`.

Each 503 makes the host abort the request that is being served too. With --control concurrent requests wait in a
queue.
"""

import threading
import time

from connector_lab import Host, HttpServer, IS_CONTROL, run_case, wait_until


def check_case(lab):
    film, lock = lab.create_film("film.mkv").read_bytes(), threading.Lock()

    def handle_request(handler):
        if not lock.acquire(blocking=IS_CONTROL):
            return handler.send_body(503)
        time.sleep(0.05)
        lock.release()
        handler.send_file_range(handler.path)

    server, host = HttpServer(lab, handle_request), Host(lab)
    film_id = host.add_torrent(lab.create_torrent("film.mkv").write_file(web_seeds=[server.url]))
    is_kept = wait_until(lambda: host.get_film(film_id)["source"]["state"] == "kept", 150)
    record = host.get_film(film_id)
    return (
        is_kept,
        f"the film of 20 s and {len(film)} bytes is downloaded within 150 s",
        f"state {record['state']}, {record['source']['stored_bytes']} bytes stored, {len(server.requests)} requests",
    )


run_case(check_case)

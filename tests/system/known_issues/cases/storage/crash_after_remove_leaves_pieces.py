"""`remove` must delete a film's source pieces, also if the host is killed right after the reply.

--control waits 3 s before the kill.
"""

import glob
import time

from storage_lab import Host, IS_CONTROL, Swarm, make_video, poll_until, report_result, send_request

video = make_video("Film.mkv", 40, 16_000_000)
swarm = Swarm()
host = Host(settings={"source.keep": "false"})
film = host.add_film(swarm.seed_path(video, piece_size=65536).path)
file_url = host.call_admin("POST", "/v1/viewings", {"film_id": film, "original": True}).parse_json()["file_url"]
assert send_request("GET", file_url).status == 200
time.sleep(2)
assert host.call_admin("DELETE", f"/v1/films/{film}").status == 200
if IS_CONTROL:
    time.sleep(3)
host.kill()
host.start()


def list_pieces():
    return glob.glob(f"{host.data_directory}/source/{film}/*")


poll_until(lambda: not list_pieces(), 130, 1)
report_result(
    {"film_status": 404, "piece_count": 0},
    {"film_status": host.call_admin("GET", f"/v1/films/{film}").status, "piece_count": len(list_pieces())},
)

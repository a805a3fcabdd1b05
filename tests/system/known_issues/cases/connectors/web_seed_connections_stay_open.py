"""The host keeps its connections to a web seed for longer than swarm.linger_s after the film is downloaded and
removed.

With --control the film comes from a peer.
"""

import subprocess
import time
import urllib.parse

from connector_lab import Host, IS_CONTROL, MockPeer, require_setup, run_case, start_tracker, start_web_seed, wait_until


def check_case(lab):
    film = lab.create_film("film.mkv").read_bytes()
    torrent, host = lab.create_torrent("film.mkv"), Host(lab)
    if IS_CONTROL:
        peer = MockPeer(lab, torrent, film)
        torrent_path, port = torrent.write_file([start_tracker(lab, [peer.endpoint]).url]), peer.endpoint[1]
    else:
        url = start_web_seed(lab).url
        torrent_path, port = torrent.write_file(web_seeds=[url]), urllib.parse.urlsplit(url).port
    film_id = host.add_torrent(torrent_path, "--wait")
    require_setup(wait_until(lambda: host.get_film(film_id)["source"]["state"] == "kept"), "the film was not kept")
    require_setup(host.run_command("remove", film_id).returncode == 0, "playhead remove failed")

    def count_connections():
        time.sleep(1)
        return len(subprocess.check_output(["ss", "-Htn", "state", "established", "dport", str(port)]).splitlines())

    wait_until(lambda: count_connections() == 0, 150)
    return count_connections() == 0, "0 connections after 150 s", f"{count_connections()} connections"


run_case(check_case)

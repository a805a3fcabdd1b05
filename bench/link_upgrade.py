"""Upgrades three hosts from an earlier release, one by one, while stock players play links to unsaved segments.

It prints what each player's position lost against the clock, and fails unless the film has moved under the players.

    PYTHONPATH=bench:tests/system python3 bench/link_upgrade.py EARLIER_BIN_DIRECTORY
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from adaptive_link import make_environment
from harness import Cluster, Environment, Etcd, get_binary, make_sample_film, wait_until
from harness.service_manager import SupervisedHost
from link_failover import PLAYERS, measure_progress, open_player

FILM_DURATION_S = 300
PLAYBACK_DURATION_S = 120
RESTART_INTERVAL_S = 10


def start_earlier_fleet(environment: Environment, program: Path) -> Cluster:
    """Each host runs a symbolic link to program, which an upgrade replaces."""
    etcd = environment.start_process(Etcd(environment.directory, "etcd"))
    cluster = Cluster(etcd, {"cluster.etcd": [etcd.url], "encoder.backend": "x264"})
    for number in range(3):
        host = SupervisedHost(environment.directory, f"host-{number}", cluster.config)
        (link := host.config_path.with_suffix(".program")).symlink_to(program)
        host.command[host.command.index("serve") - 1] = link
        cluster.hosts.append(environment.start_process(host))
    cluster.wait_until_converged()
    return cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("earlier_bin_directory", type=Path)
    parser.add_argument("--players", nargs="+", choices=PLAYERS, default=["hls.js", "gstreamer", "mpv", "vlc"])
    parser.add_argument("--renditions", nargs="+", default=["360p", "source"])
    options = parser.parse_args()
    cases = [(player, rendition) for player in options.players for rendition in options.renditions]
    with make_environment() as environment, ExitStack() as stack, ThreadPoolExecutor(len(cases)) as pool:
        cluster = start_earlier_fleet(environment, options.earlier_bin_directory.absolute() / "playhead")
        film = make_sample_film(environment.directory / "film.mkv", FILM_DURATION_S, "320x180")
        film_id = cluster.add_film(environment.start_swarm(film.path, throughput_ratio=100).torrent_path)
        path = f"/v1/films/{film_id}"
        wait_until(lambda: bool(cluster.hosts[0].call_api("GET", path)["source"]["state"] == "kept"), "the kept film")
        players = []
        for player, rendition in cases:
            body = {"film_id": film_id, "rendition": rendition, "plain": True}
            url = cluster.hosts[0].call_api("POST", "/v1/viewings", json=body)["playlist_url"]
            (directory := environment.directory / f"{player}-{rendition}").mkdir()
            players.append(stack.enter_context(open_player(player, url, directory)))
        results = [pool.submit(measure_progress, player, PLAYBACK_DURATION_S) for player in players]
        for host in cluster.hosts:
            time.sleep(RESTART_INTERVAL_S)
            (link := host.config_path.with_suffix(".program")).unlink()
            link.symlink_to(get_binary("playhead"))
            host.restart()
        for case, result in zip(cases, results):
            print(*case, json.dumps(result.result()))
        assert cluster.list_events("film_moved") and not cluster.list_events("defect")


if __name__ == "__main__":
    main()

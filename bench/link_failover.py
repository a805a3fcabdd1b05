"""Measures how stock players play on when the host that serves their link is killed, hangs or retires.

Each run has three new hosts with real x264, a kept film and nothing saved. The hosts have either a URL each, or the URL
of one nginx with the shipped configuration. It needs root and a network namespace of its own:

    PYTHONPATH=bench:tests/system unshare --net python3 bench/link_failover.py
"""

import argparse
import itertools
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from threading import Thread
from typing import Any

import psutil

from adaptive_link import make_environment
from adaptive_players import COMMANDS, AdaptivePlayer
from harness import Environment, Host, Process, find_free_address, make_sample_film, wait_until
from harness.cluster import Cluster
from harness.commands import run_on_host
from harness.nginx import start_nginx
from kodi_player import Kodi
from stock_players import Mpv, Vlc

BUFFER_S = 10
PLAYBACK_BEFORE_FAULT_S, PLAYBACK_AFTER_FAULT_S = 12, 45
FILM_DURATION_S = 150
SAMPLE_INTERVAL_S = 0.1
PLAYERS = [*COMMANDS, "mpv", "vlc", "kodi"]


def start_fleet(environment: Environment, film: Path, nginx_address: str | None) -> tuple[Cluster, str]:
    """Return the cluster and the film's id, once the film is kept and its swarm has gone."""
    config = {"encoder.backend": "x264", "public_url": nginx_address and f"http://{nginx_address}"}
    cluster = environment.start_cluster(3, config)
    swarm = environment.start_swarm(film, throughput_ratio=60)
    film_id = cluster.add_film(swarm.torrent_path)
    path = f"/v1/films/{film_id}"
    wait_until(lambda: bool(cluster.hosts[0].call_api("GET", path)["source"]["state"] == "kept"), "the kept film", 120)
    swarm.kill()
    return cluster, film_id


@contextmanager
def open_player(
    name: str, url: str, directory: Path, buffer_s: float = BUFFER_S
) -> Iterator[Mpv | Vlc | Kodi | AdaptivePlayer]:
    """Yield the player once playback has begun."""
    if name == "mpv":
        with closing(Mpv(directory, [f"cache-secs={buffer_s}"])) as mpv:
            mpv.open_url(url, 0)
            yield mpv
    elif name == "vlc":
        with closing(Vlc()) as vlc:
            vlc.open_url(url, 0)
            yield vlc
    elif name == "kodi":
        with closing(Kodi(directory)) as kodi:
            kodi.open_url(url)
            yield kodi
    else:
        with closing(AdaptivePlayer(name, url, buffer_s)) as player:
            player.wait_until_playing()
            yield player


def find_serving_host(cluster: Cluster, nginx: Process | None, viewing_id: str) -> Host:
    """Return a host to which nginx has a connection, or else the link's home."""
    connections = psutil.Process(nginx.pid).connections() if nginx else []
    addresses = [f"{connection.raddr.ip}:{connection.raddr.port}" for connection in connections if connection.raddr]
    return next((host for host in cluster.hosts if host.address in addresses), cluster.find_home(viewing_id))


def list_404_counters(hosts: list[Host]) -> list[str]:
    lines = "".join(host.send_request("GET", "/metrics").text for host in hosts).splitlines()
    return [line for line in lines if 'code="not_found"' in line]


def retire_and_kill(host: Host, result: dict[str, Any]) -> None:
    start_time = time.monotonic()
    if run_on_host(host, "retire", host.address).returncode == 0:
        result["retirement_s"] = round(time.monotonic() - start_time, 1)
        host.kill()


def record_steps(get_value: Callable[[], float | None], duration_s: float) -> list[tuple[float, float]]:
    """Return the elapsed time and the difference for each change of the value, and for the end."""
    changes = [(time.monotonic(), get_value() or 0)]
    while (now := time.monotonic()) < changes[0][0] + duration_s:
        if (value := get_value()) not in (None, changes[-1][1]):
            changes.append((now, value or 0))
        time.sleep(SAMPLE_INTERVAL_S)
    changes.append((now, changes[-1][1]))
    return [(end[0] - begin[0], end[1] - begin[1]) for begin, end in itertools.pairwise(changes)]


def measure_progress(player: Mpv | Vlc | Kodi | AdaptivePlayer, duration_s: float) -> dict[str, float]:
    """Return the time that the position lost against the clock, its longest standstill, and its longest jump."""
    with ThreadPoolExecutor() as pool:
        screen_steps = (
            pool.submit(record_steps, player.compute_screen_checksum, duration_s) if isinstance(player, Kodi) else None
        )
        steps = record_steps(player.get_position_s, duration_s)
    screen = {"screen_standstill_s": round(max(screen_steps.result())[0], 1)} if screen_steps else {}
    return screen | {
        "lost_s": round(sum(elapsed_s - played_s for elapsed_s, played_s in steps), 1),
        "standstill_s": round(max(elapsed_s for elapsed_s, _ in steps), 1),
        "jump_s": round(max(played_s for _, played_s in steps), 1),
    }


def run_once(film: Path, buffer_s: float, player_name: str, setup: str, kind: str, fault: str) -> None:
    result: dict[str, Any] = {"player": player_name, "setup": setup, "link": kind, "fault": fault}
    with make_environment() as environment:
        address = find_free_address() if setup == "nginx" else None
        cluster, film_id = start_fleet(environment, film, address)
        if address:
            start_nginx(environment, address, *cluster.hosts, has_tls=False)
        nginx = environment.processes[-1] if address else None
        link = cluster.hosts[0].call_api("POST", "/v1/viewings", json={"film_id": film_id, kind: True})
        with open_player(
            player_name, link.get("file_url") or link["playlist_url"], environment.directory, buffer_s
        ) as player:
            time.sleep(PLAYBACK_BEFORE_FAULT_S)
            host = find_serving_host(cluster, nginx, link["viewing_id"])
            others = [other for other in cluster.hosts if other is not host]
            # A browser has requested its page's icon by now.
            earlier_counters = list_404_counters(others)
            actions = {"kill": host.kill, "hang": host.pause, "retire": lambda: retire_and_kill(host, result)}
            Thread(target=actions[fault], daemon=True).start()
            result |= measure_progress(player, PLAYBACK_AFTER_FAULT_S)
            result |= {"heights": player.list_heights()} if isinstance(player, AdaptivePlayer) else {}
        result |= {"has_404": list_404_counters(others) != earlier_counters, "load": round(os.getloadavg()[0])}
        print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--players", nargs="+", choices=PLAYERS, default=PLAYERS)
    parser.add_argument("--setups", nargs="+", choices=["direct", "nginx"], default=["direct", "nginx"])
    parser.add_argument("--links", nargs="+", choices=["plain", "original"], default=["plain", "original"])
    parser.add_argument("--faults", nargs="+", choices=["kill", "hang", "retire"], default=["kill", "hang", "retire"])
    parser.add_argument("--job-count", type=int, default=1, help="concurrent runs; each needs about a core")
    parser.add_argument("--buffer-s", type=float, default=BUFFER_S, help="of hls.js, Shaka and mpv")
    options = parser.parse_args()
    subprocess.run("ip link set lo up".split(), check=True)
    cases = itertools.product(options.players, options.setups, options.links, options.faults)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(options.job_count) as pool:
        film = make_sample_film(Path(directory, "film.mkv"), FILM_DURATION_S).path
        playable = [case for case in cases if case[0] not in COMMANDS or case[2] == "plain"]
        list(pool.map(lambda case: run_once(film, options.buffer_s, *case), playable))


if __name__ == "__main__":
    main()

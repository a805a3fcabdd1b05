"""Measures how long stock players wait for a moving picture on a default link, at its start and after seeks.

Each run of Playhead has a new host with real x264, a kept film and nothing saved. nginx serves the same playlists and
segments from files. A server that is neither `playhead` nor `nginx` is a directory with another release's programs.

    PYTHONPATH=bench:tests/system python3 bench/link_waits.py WORK_DIRECTORY
"""

import argparse
import itertools
import json
import os
import random
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch
from urllib.parse import urlsplit

from adaptive_link import TracingProxy, make_environment, save_link, start_nginx, start_playhead
from adaptive_players import COMMANDS, AdaptivePlayer
from last_mile_films import FORMATS, get_film
from real_swarm.report import describe_samples
from stock_players import Mpv, Vlc

FILM_DURATION_S = 300
# They descend, so that no seek reaches what the encoder or the player has made or loaded since the previous one.
SEEK_POSITIONS_S = [270, 220, 170, 120]
SEEK_JITTER_S = 10
PLAYBACK_S = 4
PLAYERS = [*COMMANDS, "mpv", "vlc"]


def measure_call_s(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


@contextmanager
def open_player(name: str, url: str, directory: Path) -> Iterator[tuple[float, Callable[[float], float]]]:
    """Yield the wait at the start, and a function that seeks and returns its wait."""
    if name in COMMANDS:
        with closing(AdaptivePlayer(name, url)) as adaptive:
            yield adaptive.wait_until_playing(), adaptive.seek
    else:
        player: Mpv | Vlc = Mpv(directory, []) if name == "mpv" else Vlc()
        with closing(player):
            yield measure_call_s(player.open_url, url, 0), partial(measure_call_s, player.seek)


def run_once(options: argparse.Namespace, case: tuple[int, str, str, str]) -> dict[str, Any]:
    run_index, film_name, player_name, server = case
    film = get_film(options.directory, film_name, FILM_DURATION_S)
    trace_path = (
        options.directory / f"waits-{film_name}-{player_name}-{options.servers.index(server)}-{run_index}.trace"
    )
    generator = random.Random(options.seed + run_index)
    programs = {} if server in ("playhead", "nginx") else {"PLAYHEAD_BIN_DIR": server}
    with patch.dict(os.environ, programs), make_environment() as environment:
        host, url = (
            (None, start_nginx(environment, film.with_suffix(".hls")))
            if server == "nginx"
            else start_playhead(environment, film)
        )
        with closing(TracingProxy(urlsplit(url).netloc)) as proxy:
            proxy.bytes_per_second = options.mbit_per_s * 1e6 / 8
            with open_player(player_name, proxy.url + urlsplit(url).path, environment.directory) as (start_s, seek):
                events, seeks_s = [(time.monotonic(), "PLAYING")], []
                for position_s in SEEK_POSITIONS_S:
                    time.sleep(PLAYBACK_S)
                    events.append((time.monotonic(), "SEEK"))
                    seeks_s.append(round(seek(position_s + generator.uniform(0, SEEK_JITTER_S)), 2))
                    events.append((time.monotonic(), "PLAYING"))
            proxy.write_trace(trace_path, events)
        if host:
            shutil.copy(host.log_path, trace_path.with_suffix(".log"))
    result = {"case": case[1:], "start_s": round(start_s, 2), "seeks_s": seeks_s, "load": round(os.getloadavg()[0])}
    print(json.dumps(result), flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="keeps the films, the files for nginx, and each run's trace")
    parser.add_argument("--run-count", type=int, default=5)
    parser.add_argument("--job-count", type=int, default=1, help="concurrent runs; each needs up to four cores")
    parser.add_argument("--films", nargs="+", choices=FORMATS, default=["1080p", "1080p-small"])
    parser.add_argument("--players", nargs="+", choices=PLAYERS, default=PLAYERS)
    parser.add_argument("--servers", nargs="+", default=["playhead", "nginx"])
    parser.add_argument("--mbit-per-s", type=float, default=20)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    for film in [get_film(options.directory.resolve(), name, FILM_DURATION_S) for name in options.films]:
        if "nginx" in options.servers:
            save_link(film)
    # libavformat cannot seek in the saved HLS playlists.
    cases = [
        case
        for case in itertools.product(options.films, options.players, options.servers)
        if case[1:] != ("mpv", "nginx")
    ]
    with ProcessPoolExecutor(options.job_count) as pool:
        jobs = [(run_index, *case) for run_index in range(options.run_count) for case in cases]
        results = list(pool.map(partial(run_once, options), jobs))
    for case in cases:
        runs = [result for result in results if result["case"] == case]
        print(*case, "start_s", describe_samples(run["start_s"] for run in runs), end=" ")
        print("seek_s", describe_samples(seek_s for run in runs for seek_s in run["seeks_s"]))


if __name__ == "__main__":
    main()

"""Upgrade a fleet from an earlier release, host by host, while viewers seek in films whose swarms are gone.

It reports their waits, checks segments against the reference of either release, and reads every source.
Run it after `make build`: PYTHONPATH=tests/system /usr/bin/python3 bench/rolling_upgrade.py EARLIER_BIN_DIRECTORY
"""

import argparse
import bisect
import itertools
import random
import re
import shutil
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import requests

from harness import Cluster, Environment, Etcd, Host, Viewing, get_binary, make_sample_film, run_command, wait_until
from harness import send_request
from harness.commands import get_output, run_on_host

PREPARED_DURATION_S = 60
# So long that the viewers of a kept film find unsaved positions throughout.
KEPT_DURATION_S = 3600
PREPARED_RENDITION = "360p"
WAIT_TIMEOUT_S = 60
CHECKED_SEGMENT_COUNT = 200


@dataclass(frozen=True)
class StoredFilm:
    name: str
    film_id: str
    path: Path
    duration_s: int
    # What its viewers ask for.
    renditions: tuple[str, ...]


@dataclass
class Viewer:
    """Retries, fails over and reopens as the player does."""

    cluster: Cluster
    token: str
    film: StoredFilm
    rendition: str
    viewing: Viewing | None = None
    starts_s: list[float] = field(default_factory=list)

    def open_viewing(self, position_s: float) -> None:
        body = {"film_id": self.film.film_id, "position_s": position_s, "rendition": self.rendition}
        url = f"{random.choice(self.cluster.hosts).url}/v1/viewings"
        response = send_request("POST", url, json=body, headers={"Authorization": f"Bearer {self.token}"})
        response.raise_for_status()
        viewing = Viewing(response.json(), position_s, self.rendition)
        response = viewing.request_path(f"{self.rendition}/index.m3u8")
        response.raise_for_status()
        self.starts_s = [0, *itertools.accumulate(map(float, re.findall(r"#EXTINF:([\d.]+)", response.text)))]
        self.viewing = viewing

    def close_viewing(self) -> None:
        for base_url in self.viewing.base_urls if self.viewing else []:
            with suppress(requests.RequestException):
                send_request("DELETE", base_url, 1)
        self.viewing = None

    def fetch_position(self, position_s: float) -> tuple[int, bytes]:
        """Seek, and return the index and bytes of the first segment."""
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        is_stated = False
        while time.monotonic() < deadline:
            try:
                if self.viewing is None:
                    self.open_viewing(position_s)
                elif not is_stated:
                    statement = self.viewing.statement
                    statement |= {"generation": statement["generation"] + 1, "sequence": statement["sequence"] + 1}
                    self.viewing.put_statement(statement | {"position_s": position_s}).raise_for_status()
                assert self.viewing
                is_stated = True
                index = bisect.bisect_right(self.starts_s, position_s) - 1
                response = self.viewing.request_segment(index)
                if response.ok:
                    return index, response.content
                if response.json()["error"] not in ("hold_timeout", "over_capacity"):
                    response.raise_for_status()
            except requests.RequestException:
                self.close_viewing()
            time.sleep(0.1)
        raise TimeoutError(
            f"{self.film.name} in {self.rendition} at {position_s} s was unserved for {WAIT_TIMEOUT_S} s"
        )


@cache
def compute_reference(program: Path, path: Path, rendition: str, index: int) -> bytes:
    return run_command(program, "reference", path, "--rendition", rendition, "--index", str(index))


def start_earlier_fleet(environment: Environment, program: Path, host_count: int) -> Cluster:
    etcd = environment.start_process(Etcd(environment.directory, "etcd"))
    cluster = Cluster(etcd, {"cluster.etcd": [etcd.url], "encoder.backend": "x264", "log_level": "info"})
    for number in range(host_count):
        host = Host(environment.directory, f"host-{number}", cluster.config)
        host.command[0] = program
        cluster.hosts.append(environment.start_process(host))
    cluster.wait_until_converged()
    return cluster


def store_films(environment: Environment, cluster: Cluster, kept_count: int) -> list[StoredFilm]:
    """Add the films, let the fleet fetch their sources, prepare the first two, and end their swarms."""
    kinds = [("prepared", (PREPARED_RENDITION,)), ("prepared-and-source", (PREPARED_RENDITION, "source"))]
    kinds += [(f"kept-{number}", (PREPARED_RENDITION, "source")) for number in range(kept_count)] + [("unwatched", ())]
    clip = make_sample_film(environment.directory / "clip.mkv", 20, "128x72")
    films, swarms = [], []
    for name, renditions in kinds:
        path = environment.directory / f"{name}.mkv"
        duration_s = KEPT_DURATION_S if name.startswith("kept") else PREPARED_DURATION_S
        # The titles make the files differ.
        options = f"-t {duration_s} -c copy -metadata title={name}".split()
        run_command("ffmpeg", "-v", "error", "-stream_loop", "-1", "-i", clip.path, *options, path)
        swarms.append(environment.start_swarm(path, throughput_ratio=2000, peers=3))
        films.append(StoredFilm(name, cluster.add_film(swarms[-1].torrent_path), path, duration_s, renditions))
    for film in films[:2]:
        command = [cluster.hosts[0].command[0], "prepare", film.film_id, "--rendition", PREPARED_RENDITION]
        run_command(
            "env", f"PLAYHEAD_TOKEN={cluster.hosts[0].make_token('admin')}", *command, "--server", cluster.hosts[0].url
        )
    for film in films:
        chunk_count = -(-film.path.stat().st_size // 2**20)
        pattern = f"host-*/source-replicas/{film.film_id}/source*/*/*.seg"
        wait_until(lambda: len(list(environment.directory.glob(pattern))) >= 2 * chunk_count, "two copies", 180)
    for swarm in swarms:
        swarm.kill()
    return films


def is_prepared(host: Host, film: StoredFilm) -> bool:
    progress = host.call_api("GET", f"/v1/films/{film.film_id}/prepare?renditions={PREPARED_RENDITION}")
    return bool(progress["saved_count"] == progress["total_count"])


def format_waits(waits_s: list[float]) -> str:
    cuts = statistics.quantiles(waits_s, n=100, method="inclusive")
    long_count = sum(wait_s > 4 for wait_s in waits_s)
    percentiles = f"p50 {cuts[49]:.2f} s, p99 {cuts[98]:.2f} s, max {max(waits_s):.2f} s"
    return f"{len(waits_s)} seeks, {percentiles}, {long_count} over 4 s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("earlier_bin_directory", type=Path)
    parser.add_argument("--host-count", type=int, default=5)
    parser.add_argument("--kept-count", type=int, default=3, help="the watched films that are not prepared")
    parser.add_argument("--step-s", type=float, default=10, help="the time between two restarts")
    parser.add_argument("--log-directory", type=Path, help="where to leave the hosts' logs")
    arguments = parser.parse_args()
    programs = [arguments.earlier_bin_directory.absolute() / "playhead", get_binary("playhead")]
    with TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        cluster = start_earlier_fleet(environment, programs[0], arguments.host_count)
        films = store_films(environment, cluster, arguments.kept_count)
        token = cluster.hosts[0].make_token("viewer", "--member", "viewer")
        waits_s: dict[str, list[float]] = {"before": [], "during": [], "after": []}
        served: set[tuple[Path, str, int, bytes]] = set()
        phase, is_finished = "before", threading.Event()

        def seek_repeatedly(viewer: Viewer) -> None:
            while not is_finished.wait(random.uniform(0.5, 1.5)):
                start_time, phase_waits_s = time.monotonic(), waits_s[phase]
                served.add(
                    (
                        viewer.film.path,
                        viewer.rendition,
                        *viewer.fetch_position(random.uniform(0, viewer.film.duration_s - 1)),
                    )
                )
                phase_waits_s.append(time.monotonic() - start_time)
                if phase_waits_s[-1] > 4:
                    print(
                        f"{time.time():.1f}: {viewer.film.name} in {viewer.rendition} waited {phase_waits_s[-1]:.1f} s"
                    )

        viewers = [Viewer(cluster, token, film, rendition) for film in films for rendition in film.renditions]
        with ThreadPoolExecutor(len(viewers)) as executor:
            tasks = [executor.submit(seek_repeatedly, viewer) for viewer in viewers]
            try:
                time.sleep(arguments.step_s)
                phase = "during"
                for host in cluster.hosts:
                    host.command[0] = programs[1]
                    host.restart()
                    time.sleep(arguments.step_s)
                phase = "after"
                time.sleep(arguments.step_s)
            finally:
                is_finished.set()
        for name, phase_waits_s in waits_s.items():
            print(f"{name} the upgrade: {format_waits(phase_waits_s)}")
        for task in tasks:
            task.result()

        # This comes first, because playing a film would encode what is missing.
        for film in films[:2]:
            wait_until(lambda: is_prepared(cluster.hosts[0], film), f"{film.name} to be prepared")
        for film in films:
            viewer = Viewer(cluster, token, film, PREPARED_RENDITION)
            for position_s in range(1, film.duration_s, film.duration_s // 30):
                served.add((film.path, PREPARED_RENDITION, *viewer.fetch_position(position_s)))
            link = get_output(run_on_host(cluster.hosts[0], "link", film.film_id, "--original")).strip()
            assert send_request("GET", link).content == film.path.read_bytes(), f"the source of {film.name} differs"
            description = cluster.hosts[0].call_api("GET", f"/v1/films/{film.film_id}")
            move_count = len(cluster.list_events("film_moved", film=film.film_id))
            print(f"{film.name}: played; {move_count} moves; {description['source']['state']}")
        print(get_output(run_on_host(cluster.hosts[0], "status")), end="")
        if arguments.log_directory:
            for host in cluster.hosts:
                shutil.copy(host.log_path, arguments.log_directory)
        sample = random.sample(sorted(served), min(len(served), CHECKED_SEGMENT_COUNT))
        wrong_count = sum(
            all(content != compute_reference(program, path, rendition, index) for program in programs)
            for path, rendition, index, content in sample
        )
        defect_count = len(cluster.list_events("defect"))
        print(f"{wrong_count} of {len(sample)} sampled segments are wrong; {defect_count} defects")
        sys.exit(wrong_count + defect_count > 0)


if __name__ == "__main__":
    main()

"""Runs etcd and the swarms, adds the films, and pauses etcd during the faults."""

import json
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from urllib.request import Request, urlopen

from audit.records import FORMAT_VERSION, Recorder, compute_digest
from audit.schedule import Phase, list_phases_after_upgrade
from audit.services.processes import find_free_port, start_process
from audit.services.real_swarm import start_real_swarm
from audit.services.trashed_films import is_kept, supply_film

SETUP_TIMEOUT_S = 60
SIMULATED_SWARM_OPTIONS = "--peers 20 --corrupt-fraction 0.1 --mean-session-s 60 --piece-bytes 262144"
# From below a request's timeout to above the hosts' lease.
ETCD_PAUSE_DURATIONS_S = (1, 4, 12)
ETCD_PAUSE_INTERVAL_S = 50


@dataclass(frozen=True)
class ServiceOptions:
    bin_directory: Path
    etcd_url: str
    # The IPv4 address of this machine, on which the swarms listen.
    swarm_address: str
    host_url: str
    token: str
    # The watched films, the most popular first. They alternate between simulated and real swarms.
    films: list[Path]
    # A short film whose real swarm ends after the first phase.
    archived_film: Path
    # Directories. The last is added after the last fault, so that every run leaves a whole film to read.
    trashed_films: list[Path]
    # The time in which a swarm can send its whole film.
    download_duration_s: float
    seed: int


def run_services(recorder: Recorder, options: ServiceOptions, phases: list[Phase]) -> None:
    """The swarms end when the phase "restart" begins, and etcd when the last phase ends."""
    recorder.write_record("services", version=FORMAT_VERSION)
    directory = recorder.path.parent.absolute()
    with ExitStack() as stack:
        etcd = start_etcd(stack, options.etcd_url, directory)
        swarms, archive_swarm = stack.enter_context(ExitStack()), stack.enter_context(ExitStack())
        torrents = {}
        for index, film in enumerate([*options.films, options.archived_film]):
            swarm_stack = archive_swarm if film == options.archived_film else swarms
            if index % 2 or film == options.archived_film:
                bytes_per_s = round(film.stat().st_size / options.download_duration_s)
                torrents[film] = start_real_swarm(
                    swarm_stack, film, directory / film.name, options.swarm_address, max(bytes_per_s // 3, 200_000)
                )
            else:
                torrents[film] = start_simulated_swarm(swarm_stack, film, directory / film.name, options)
        films = [
            {"name": film.name, "film": add_film(options, torrent), "file_digest": compute_digest(film.read_bytes())}
            for film, torrent in torrents.items()
        ]
        recorder.write_record("films", watched=films[:-1], archived=films[-1])
        pool = stack.enter_context(ThreadPoolExecutor())
        supplies = [
            pool.submit(
                supply_film,
                recorder,
                film,
                options.swarm_address,
                (find_addition_time(phases, is_last=film == options.trashed_films[-1]), phases[-1].end),
                partial(add_film, options),
                partial(is_kept, options.host_url, options.token),
            )
            for film in options.trashed_films
        ]
        for phase in phases:
            if phase.name == "faults":
                pause_etcd(recorder, etcd, phase, random.Random(f"{options.seed}/etcd"))
            elif phase.name == "restart":
                swarms.close()
            recorder.sleep_until(phase.end)
            archive_swarm.close()
        for supply in supplies:
            supply.result()


def find_addition_time(phases: list[Phase], is_last: bool) -> float:
    # A fault may end a moment after its phase.
    fault_ends = [phase.end + 1 for phase in phases if phase.name == "faults" and is_last]
    return max([list_phases_after_upgrade(phases)[0].start, *fault_ends])


def start_etcd(stack: ExitStack, url: str, directory: Path) -> subprocess.Popen[bytes]:
    peer_url = f"http://127.0.0.1:{find_free_port('127.0.0.1')}"
    options = (
        f"--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer_url}"
        f" --initial-advertise-peer-urls {peer_url} --initial-cluster default={peer_url}"
    )
    return start_process(stack, ["etcd", *options.split(), "--data-dir", directory / "etcd"], directory / "etcd.log")


def start_simulated_swarm(stack: ExitStack, film: Path, directory: Path, options: ServiceOptions) -> bytes:
    """Return the torrent."""
    directory.mkdir()
    torrent_path = directory / "film.torrent"
    # The swarm derives its rate from the film's size and --duration-s.
    arguments = f"{SIMULATED_SWARM_OPTIONS} --throughput-ratio 1 --duration-s {options.download_duration_s}"
    arguments += f" --seed {options.seed} --bind {options.swarm_address} --clients-share-addresses"
    command: list[str | Path] = [options.bin_directory / "playhead-sim", "swarm", film, *arguments.split()]
    process = start_process(stack, [*command, "--torrent-out", torrent_path], directory / "log")
    while not torrent_path.exists() and process.poll() is None:
        time.sleep(0.05)
    return torrent_path.read_bytes()


def add_film(options: ServiceOptions, torrent: bytes) -> str:
    """Return the film's id."""
    headers = {"Authorization": f"Bearer {options.token}", "Content-Type": "application/x-bittorrent"}
    deadline = time.monotonic() + SETUP_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(OSError), urlopen(Request(f"{options.host_url}/v1/films", torrent, headers)) as response:
            return str(json.load(response)["film_id"])
        time.sleep(0.25)
    raise TimeoutError(f"{options.host_url} has not accepted a torrent after {SETUP_TIMEOUT_S} s")


def pause_etcd(recorder: Recorder, etcd: subprocess.Popen[bytes], phase: Phase, generator: random.Random) -> None:
    for offset_s in range(0, round(phase.end - phase.start), ETCD_PAUSE_INTERVAL_S):
        duration_s = generator.choice(ETCD_PAUSE_DURATIONS_S)
        latest_start = min(phase.start + offset_s + ETCD_PAUSE_INTERVAL_S, phase.end) - duration_s
        recorder.sleep_until(generator.uniform(phase.start + offset_s, latest_start))
        start = recorder.get_time()
        etcd.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        etcd.send_signal(signal.SIGCONT)
        recorder.write_record("fault", kind="etcd", start=start)

"""A whole run on one machine, on loopback addresses."""

import argparse
import os
import shlex
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from audit.records import Recorder
from audit.schedule import SITE_COUNT, parse_phases
from audit.services.partitions import enter_private_network, inject_partitions, make_group_prefix
from audit.services.processes import find_free_address, start_process

SETUP_DURATION_S = 10
SWARM_ADDRESS = "127.1.0.254"
DEFAULT_PHASES = (
    "active:50,overload:30,active:10,quiet:50,active:20,sites:80,retire:40,faults:180,active:20,restart:120"
)
HOST_CONFIG = """
log_level = "debug"
encoder = {{ backend = "{encoder}", simulated_cost = "sleep", cores = {core_count} }}
swarm = {{ loopback_only = true, allowed_networks = ["{swarm_address}"] }}
store = {{ quota_bytes = {quota_bytes} }}
"""


def add_local_command(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(run_command=run_locally)
    parser.add_argument("directory", type=Path, help="a new one, for the records, the hosts' data and report.json")
    parser.add_argument("--bin-dir", type=Path, required=True)
    parser.add_argument("--film-dir", type=Path, required=True, help="written by `films`; it also gets the references")
    parser.add_argument("--earlier-bin-dir", type=Path, help="the release that runs until the phase `upgrade`")
    parser.add_argument("--encoder", choices=["simulated", "x264"], default="simulated")
    parser.add_argument("--phases", default=DEFAULT_PHASES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--host-count", type=int, default=6)
    parser.add_argument("--quota-bytes", type=int, default=400_000_000, help="of each host")
    parser.add_argument("--partition-interval-s", type=float, help="the mean time between partitions; needs root")
    parser.add_argument("--host-options", type=shlex.split, default=[], help="of `host`")
    parser.add_argument("--client-options", type=shlex.split, default=["--viewers", "10"], help="of `client`")
    parser.add_argument("--services-options", type=shlex.split, default=[], help="of `services`")


def make_command(*arguments: object) -> list[str]:
    return [sys.executable, "-m", "audit", *map(str, arguments)]


def run_locally(arguments: argparse.Namespace) -> None:
    directory, films = arguments.directory.absolute(), arguments.film_dir.absolute()
    directory.mkdir(parents=True)
    if arguments.partition_interval_s:
        enter_private_network()
    record_run(arguments, directory, films)
    options = ["--film-dir", films, "--reference-cache", films / "references", "--bin-dirs", arguments.bin_dir]
    options += filter(None, [arguments.earlier_bin_dir])
    with (directory / "report.json").open("w") as report:
        command = make_command("check", directory, *options, f"--encoder-options=--encoder {arguments.encoder}")
        sys.exit(subprocess.call(command, stdout=report))


def record_run(arguments: argparse.Namespace, directory: Path, films: Path) -> None:
    secret_path, config_path, program = directory / "secret", directory / "host.toml", arguments.bin_dir / "playhead"
    secret_path.touch(0o600)
    secret_path.write_text(os.urandom(32).hex())
    token = subprocess.check_output([program, "token", "--role", "admin", "--secret-file", secret_path], text=True)
    os.environ["PLAYHEAD_TOKEN"] = token.strip()
    # The simulated encoder sleeps, but real ones share this machine's cores.
    core_count = 4 if arguments.encoder == "simulated" else max(1, len(os.sched_getaffinity(0)) / arguments.host_count)
    config_path.write_text(HOST_CONFIG.format(swarm_address=SWARM_ADDRESS, core_count=core_count, **vars(arguments)))
    etcd_url, addresses = f"http://{find_free_address()}", [find_free_address() for _ in range(arguments.host_count)]
    start_time = time.time() + SETUP_DURATION_S
    run = ["--start-time", start_time, "--phases", arguments.phases, "--seed", arguments.seed]
    run += ["--max-streams", 4 * arguments.host_count + 2]
    names = (
        ["synthetic.mkv", "release.mkv"]
        if arguments.encoder == "simulated"
        else ["release.mkv", "second.mp4", "ladder.mkv"]
    )
    with ExitStack() as stack:
        options = ["--bin-dir", arguments.bin_dir, "--etcd", etcd_url, "--swarm-address", SWARM_ADDRESS]
        options += ["--host", addresses[0], "--films", *(films / name for name in names)]
        options += ["--archived-film", films / "archived.mkv", "--output-dir", directory / "services"]
        options += ["--trashed-films", films / "trashed-early", films / "trashed-late", *arguments.services_options]
        start_process(stack, make_command("services", *run, *options), directory / "services.log")
        supervisors = []
        for index, address in enumerate(addresses):
            serve = [
                "serve",
                "--listen",
                address,
                "--config",
                config_path,
                "--secret-file",
                secret_path,
                "--etcd",
                etcd_url,
            ]
            options = ["--address", address, "--name", index, "--site", index % SITE_COUNT, *arguments.host_options]
            options += [
                "--data-dir",
                directory / address / "disk" / "data",
                "--output-dir",
                directory / address / "output",
            ]
            if arguments.earlier_bin_dir:
                earlier_command = shlex.join(map(str, [arguments.earlier_bin_dir / "playhead", *serve]))
                options += ["--earlier-command", earlier_command, "--upgrade-offset", index / len(addresses)]
            command = make_group_prefix(index) if arguments.partition_interval_s else []
            command += make_command("host", *run, *options, "--", program, *serve)
            supervisors.append(start_process(stack, command, directory / f"{address}.log"))
        options = ["--hosts", *addresses, "--services-dir", directory / "services", "--bin-dir", arguments.bin_dir]
        options += ["--secret-file", secret_path, "--uploaded-film", films / "trashed-early" / "film.mkv"]
        options += ["--output-dir", directory / "client", *arguments.client_options]
        client = start_process(stack, make_command("client", *run, *options), directory / "client.log")
        for phase in parse_phases(arguments.phases, start_time):
            if phase.name == "faults" and arguments.partition_interval_s:
                recorder, etcd_address = Recorder(directory / "network"), urlsplit(etcd_url).netloc
                inject_partitions(
                    recorder, addresses, etcd_address, phase, arguments.partition_interval_s, arguments.seed
                )
        client.wait()
        for supervisor in supervisors:
            supervisor.terminate()
        if any(exit_codes := [process.wait() for process in (client, *supervisors)]):
            raise ChildProcessError(
                f"the client and the supervisors have exited with {exit_codes}; see their logs in {directory}"
            )

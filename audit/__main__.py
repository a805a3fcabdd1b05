"""The command line. The client and the hosts read an admin token from PLAYHEAD_TOKEN."""

import argparse
import json
import os
import shlex
import signal
import sys
import threading
from pathlib import Path

from audit.checker.history import load_history
from audit.checker.references import References
from audit.checker.report import make_report
from audit.client.adaptive_player import SCRIPTED_PLAYER
from audit.client.load import LoadOptions, run_load
from audit.client.operator import OperatorOptions
from audit.client.stock_player import PLAYER_COMMANDS
from audit.client.transport import Transport
from audit.client.viewing import Fleet
from audit.host.disk import PrivateDisk
from audit.host.faults import DISK_FAULTS, ENVIRONMENT_FAULTS, PROCESS_FAULTS, list_default_faults
from audit.host.process import HostProcess
from audit.host.supervisor import Supervisor, SupervisorOptions
from audit.local import add_local_command
from audit.records import Recorder
from audit.schedule import SITE_COUNT, parse_phases
from audit.services.films import write_films
from audit.services.runner import ServiceOptions, run_services


def run_film_generator(arguments: argparse.Namespace) -> None:
    write_films(arguments.directory, arguments.bin_dir, arguments.duration_s, arguments.height)


def run_service_host(arguments: argparse.Namespace) -> None:
    options = ServiceOptions(
        bin_directory=arguments.bin_dir,
        etcd_url=arguments.etcd,
        swarm_address=arguments.swarm_address,
        host_url=f"http://{arguments.host}",
        token=os.environ["PLAYHEAD_TOKEN"],
        films=arguments.films,
        archived_film=arguments.archived_film,
        trashed_films=arguments.trashed_films,
        download_duration_s=arguments.download_duration_s,
        seed=arguments.seed,
    )
    run_services(Recorder(arguments.output_dir), options, parse_phases(arguments.phases, arguments.start_time))


def run_client(arguments: argparse.Namespace) -> None:
    host_urls = [f"http://{address}" for address in arguments.hosts]
    fleet = Fleet(Transport(Recorder(arguments.output_dir)), host_urls, os.environ["PLAYHEAD_TOKEN"])
    phases = parse_phases(arguments.phases, arguments.start_time)
    options = LoadOptions(
        services_directory=arguments.services_dir,
        viewer_count=arguments.viewers,
        crowd_size=arguments.crowd_size,
        players=arguments.players,
        max_stream_count=arguments.max_streams,
        operator=OperatorOptions(arguments.bin_dir, arguments.secret_file, arguments.uploaded_film),
        seed=arguments.seed,
    )
    run_load(fleet, options, phases)


def run_host(arguments: argparse.Namespace) -> None:
    if "power_loss" in (arguments.faults or []) and not arguments.disk_bytes:
        sys.exit("the fault power_loss needs --disk-bytes")
    disk = PrivateDisk(arguments.data_dir.parent, arguments.disk_bytes) if arguments.disk_bytes else None
    serve_options = ["--advertise", arguments.address, "--data-dir", str(arguments.data_dir)]
    serve_options += ["--encoder-budget", str(arguments.encoder_budget)]
    options = SupervisorOptions(
        idle_delay_s=arguments.idle_delay_s,
        site=arguments.site,
        encoder_budget=arguments.encoder_budget,
        fault_kinds=list_default_faults(bool(disk)) if arguments.faults is None else arguments.faults,
        mean_fault_interval_s=arguments.fault_interval_s,
        token=os.environ["PLAYHEAD_TOKEN"],
        seed=arguments.seed,
        name=arguments.name or arguments.address,
        earlier_command=arguments.earlier_command and arguments.earlier_command + serve_options,
        upgrade_offset=arguments.upgrade_offset,
    )
    settings = [f"owner.idle_delay_s={arguments.idle_delay_s}", f"edge.max_streams_per_member={arguments.max_streams}"]
    settings += [] if arguments.site is None else [f"cluster.site=site-{arguments.site}"]
    command = arguments.command + serve_options + [f"--set={setting}" for setting in settings]
    host = HostProcess(Recorder(arguments.output_dir), command, arguments.address, arguments.data_dir, disk)
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    Supervisor(host, options).run_phases(parse_phases(arguments.phases, arguments.start_time), stop)


def run_checker(arguments: argparse.Namespace) -> None:
    history = load_history(arguments.directory)
    paths = {film["film"]: arguments.film_dir / film["name"] for film in history.list_films()}
    references = References(
        arguments.bin_dirs, shlex.split(arguments.encoder_options), paths, arguments.reference_cache
    )
    report = make_report(history, references)
    print(json.dumps(report, indent=2))
    sys.exit(1 if report["violations"] else 0)


def make_parser() -> argparse.ArgumentParser:
    run = argparse.ArgumentParser(add_help=False)
    run.add_argument("--output-dir", type=Path, required=True)
    run.add_argument("--start-time", type=float, required=True, help="Unix time of the first phase")
    run.add_argument("--phases", required=True, help="for example active:60,quiet:70,faults:300,restart:60")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--max-streams", type=int, default=0, help="edge.max_streams_per_member; above four for each host")

    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(required=True)
    films = commands.add_parser("films", help="write the films of a run")
    films.set_defaults(run_command=run_film_generator)
    films.add_argument("directory", type=Path)
    films.add_argument("--bin-dir", type=Path, required=True)
    films.add_argument("--duration-s", type=int, default=900)
    films.add_argument("--height", type=int, default=720, help="of release.mkv")

    add_local_command(commands.add_parser("local", help="do all of a run on this machine; exit 1 on any violation"))

    services = commands.add_parser("services", parents=[run], help="run etcd and the swarms, and add the films")
    services.set_defaults(run_command=run_service_host)
    services.add_argument("--bin-dir", type=Path, required=True)
    services.add_argument("--etcd", required=True, metavar="URL")
    services.add_argument("--swarm-address", required=True, metavar="IPV4")
    services.add_argument("--host", required=True, metavar="HOST:PORT", help="where the films are added")
    services.add_argument("--films", type=Path, nargs="+", required=True, help="the most popular first")
    services.add_argument("--archived-film", type=Path, required=True, help="loses its swarm after the first phase")
    services.add_argument(
        "--trashed-films", type=Path, nargs="*", default=[], help="are removed, released and undeleted"
    )
    services.add_argument("--download-duration-s", type=float, default=40, help="of a whole film, at its swarm's rate")

    client = commands.add_parser("client", parents=[run], help="run and record the viewers")
    client.set_defaults(run_command=run_client)
    client.add_argument("--hosts", nargs="+", required=True, metavar="HOST:PORT")
    client.add_argument("--services-dir", type=Path, required=True, help="the output directory of `services`")
    client.add_argument("--viewers", type=int, default=60)
    client.add_argument("--crowd-size", type=int, default=0, help="more viewers, who watch the first film together")
    client.add_argument(
        "--players",
        nargs="*",
        choices=[SCRIPTED_PLAYER, *PLAYER_COMMANDS],
        default=[SCRIPTED_PLAYER] * 2,
        help="of adaptive links",
    )
    client.add_argument("--bin-dir", type=Path, required=True)
    client.add_argument(
        "--secret-file", type=Path, required=True, help="the fleet's, for the host that restores its backup"
    )
    client.add_argument("--uploaded-film", type=Path, required=True, help="a short Matroska file")

    host = commands.add_parser("host", parents=[run], help="run and record one host, and inject faults")
    host.set_defaults(run_command=run_host)
    host.add_argument("--address", required=True, metavar="HOST:PORT")
    host.add_argument("--name", help="with --seed, it determines the host's faults; the default is its address")
    host.add_argument("--data-dir", type=Path, required=True, help="its content will be damaged and deleted")
    host.add_argument("--encoder-budget", type=int, default=3)
    host.add_argument("--site", type=int, choices=range(SITE_COUNT))
    host.add_argument("--idle-delay-s", type=int, default=10, help="the host's owner.idle_delay_s")
    host.add_argument(
        "--faults",
        nargs="*",
        choices=PROCESS_FAULTS + ENVIRONMENT_FAULTS,
        help=f"the default omits clock_jump, and without --disk-bytes also {', '.join(DISK_FAULTS)}",
    )
    host.add_argument(
        "--disk-bytes", type=int, help="create the parent of --data-dir as a file system of this size; needs root"
    )
    host.add_argument("--fault-interval-s", type=float, default=45)
    host.add_argument("--earlier-command", type=shlex.split, help="an earlier release's, which runs until the upgrade")
    host.add_argument("--upgrade-offset", type=float, default=0, help="this host's turn in that phase, from 0 to 1")
    host.add_argument("command", nargs="+", help="after --: playhead serve and its options, with log_level debug")

    checker = commands.add_parser("check", help="check the records; exit 1 on any violation")
    checker.set_defaults(run_command=run_checker)
    checker.add_argument("directory", type=Path, help="contains every output directory of the run")
    checker.add_argument("--bin-dirs", type=Path, nargs="+", required=True, help="of each release that ran")
    checker.add_argument("--film-dir", type=Path, required=True)
    checker.add_argument("--encoder-options", default="", help="of `playhead reference`, as on the hosts")
    checker.add_argument("--reference-cache", type=Path, required=True, help="a file that any run may share")
    return parser


if __name__ == "__main__":
    parsed_arguments = make_parser().parse_args()
    parsed_arguments.run_command(parsed_arguments)

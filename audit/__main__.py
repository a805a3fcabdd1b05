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
from audit.client.load import run_load
from audit.client.transport import Transport
from audit.client.viewing import Fleet
from audit.host.faults import ENVIRONMENT_FAULTS, MACHINE_WIDE_FAULTS, PROCESS_FAULTS
from audit.host.process import HostProcess
from audit.host.supervisor import Supervisor, SupervisorOptions
from audit.records import Recorder
from audit.schedule import parse_phases


def run_client(arguments: argparse.Namespace) -> None:
    host_urls = [f"http://{address}" for address in arguments.hosts]
    fleet = Fleet(Transport(Recorder(arguments.output_dir)), host_urls, os.environ["PLAYHEAD_TOKEN"])
    phases = parse_phases(arguments.phases, arguments.start_time)
    run_load(fleet, arguments.films, arguments.viewers, arguments.crowd_size, phases, arguments.seed)


def run_host(arguments: argparse.Namespace) -> None:
    options = SupervisorOptions(
        encoder_budget=arguments.encoder_budget,
        fault_kinds=arguments.faults,
        mean_fault_interval_s=arguments.fault_interval_s,
        token=os.environ["PLAYHEAD_TOKEN"],
        seed=arguments.seed,
    )
    command = [*arguments.command, "--advertise", arguments.address, "--data-dir", str(arguments.data_dir)]
    command += ["--encoder-budget", str(arguments.encoder_budget)]
    host = HostProcess(Recorder(arguments.output_dir), command, arguments.address, arguments.data_dir)
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    Supervisor(host, options).run_phases(parse_phases(arguments.phases, arguments.start_time), stop)


def run_checker(arguments: argparse.Namespace) -> None:
    sources = {film_id: shlex.split(text) for film_id, text in arguments.source}
    references = References(arguments.playhead_binary, sources, arguments.reference_cache)
    report = make_report(load_history(arguments.directory), references)
    print(json.dumps(report, indent=2))
    sys.exit(1 if report["violations"] else 0)


def make_parser() -> argparse.ArgumentParser:
    run = argparse.ArgumentParser(add_help=False)
    run.add_argument("--output-dir", type=Path, required=True)
    run.add_argument("--start-time", type=float, required=True, help="Unix time of the first phase")
    run.add_argument("--phases", required=True, help="for example active:60,quiet:70,faults:300,restart:60")
    run.add_argument("--seed", type=int, default=1)

    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(required=True)
    client = commands.add_parser("client", parents=[run], help="run and record the viewers")
    client.set_defaults(run_command=run_client)
    client.add_argument("--hosts", nargs="+", required=True, metavar="HOST:PORT")
    client.add_argument("--films", nargs="+", required=True, metavar="FILM_ID", help="the most popular first")
    client.add_argument("--viewers", type=int, default=60)
    client.add_argument("--crowd-size", type=int, default=0, help="more viewers, who watch the first film together")

    fault_kinds = PROCESS_FAULTS + ENVIRONMENT_FAULTS
    host = commands.add_parser("host", parents=[run], help="run and record one host, and inject faults")
    host.set_defaults(run_command=run_host)
    host.add_argument("--address", required=True, metavar="HOST:PORT")
    host.add_argument("--data-dir", type=Path, required=True, help="its content will be damaged and deleted")
    host.add_argument("--encoder-budget", type=int, default=3)
    host.add_argument(
        "--faults",
        nargs="*",
        choices=fault_kinds,
        default=[kind for kind in fault_kinds if kind not in MACHINE_WIDE_FAULTS],
        help=f"the default omits {' and '.join(MACHINE_WIDE_FAULTS)}, which affect the whole machine",
    )
    host.add_argument("--fault-interval-s", type=float, default=45)
    host.add_argument("command", nargs="+", help="after --: playhead serve and its options, with log_level debug")

    checker = commands.add_parser("check", help="check the records; exit 1 on any violation")
    checker.set_defaults(run_command=run_checker)
    checker.add_argument("directory", type=Path, help="contains every output directory of the run")
    checker.add_argument("--playhead-binary", type=Path, required=True)
    checker.add_argument(
        "--source",
        nargs=2,
        action="append",
        required=True,
        metavar=("FILM_ID", "ARGUMENTS"),
        help="the arguments of `playhead reference`, for example 'film.mkv --encoder x264'",
    )
    checker.add_argument("--reference-cache", type=Path, required=True, help="a file that is valid for one build")
    return parser


if __name__ == "__main__":
    parsed_arguments = make_parser().parse_args()
    parsed_arguments.run_command(parsed_arguments)

#!/usr/bin/env python3
"""Run a workload on one machine, and print each step's load, waits, stalls and use of the hosts' resources.

    load_steps.py record DIR -- playhead-sim bench WORKLOAD --output-dir DIR --secret-file FILE ...
    load_steps.py report DIR... [--step-s T]

`report` pools the runs in its directories, which must have the same steps. It needs only the standard library.
"""

import argparse
import json
import os
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from statistics import fmean

from load_workloads import STEP_S
from time_breakdown import CPU_STATES, classify_wait, format_percentiles

SAMPLES_FILE_NAME = "host-samples.json"
SAMPLE_INTERVAL_S = 5
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
COUNTED_EVENTS = {"host_slow", "shedding_started", "run_refused", "run_throttled", "ownership_started", "job_failed"}


def read_cpu_s(process_directory: Path, includes_children: bool = False) -> float:
    fields = (process_directory / "stat").read_text().rpartition(") ")[2].split()
    return sum(map(float, fields[11 : 15 if includes_children else 13])) / TICKS_PER_S


def list_children(process_directory: Path) -> Iterator[Path]:
    for path in process_directory.glob("task/*/children"):
        yield from (Path("/proc", pid) for pid in path.read_text().split())


def read_host_counters(process_directory: Path, address: str, token: str) -> dict[str, float]:
    proxy_s = read_cpu_s(process_directory)
    total_s = sum(read_cpu_s(path, True) for path in [process_directory, *list_children(process_directory)])
    counters = {
        "proxy cores": proxy_s,
        "event loop cores": read_cpu_s(process_directory / "task" / process_directory.name),
        "worker cores": total_s - proxy_s,
    }
    request = urllib.request.Request(f"http://{address}/metrics", headers={"Authorization": f"Bearer {token}"})
    with suppress(OSError), urllib.request.urlopen(request, timeout=0.5) as response:
        lines = (line.rpartition(" ") for line in response.read().decode().splitlines() if "_total" in line)
        counters |= {name: float(value) for name, _, value in lines if not name.startswith("#")}
    return counters


def sample_processes(simulator_pid: int, token: str) -> Iterator[tuple[str, dict[str, float]]]:
    simulator = Path("/proc", str(simulator_pid))
    ticks = dict(zip(CPU_STATES, map(float, Path("/proc/stat").read_text().split()[1:])))
    yield "machine", {f"{state} cores": ticks[state] / TICKS_PER_S for state in ("idle", "iowait", "steal")} | {
        "simulator cores": read_cpu_s(simulator)
    }
    for child in list_children(simulator):
        with suppress(OSError):
            for argument in (child / "cmdline").read_text().split("\0"):
                if argument.startswith("listen="):
                    yield child.name, read_host_counters(child, argument.removeprefix("listen="), token)


def record_run(directory: Path, command: list[str]) -> int:
    """Run command, and return its exit code."""
    secret_file = command[command.index("--secret-file") + 1]
    token_command = [str(Path(command[0]).with_name("playhead")), "token", "--role", "admin", "--secret-file"]
    token = subprocess.check_output([*token_command, secret_file], text=True).strip()
    samples = defaultdict(list)
    with subprocess.Popen(command) as simulator:
        while simulator.poll() is None:
            with suppress(OSError):
                for name, counters in sample_processes(simulator.pid, token):
                    samples[name].append(counters | {"time": time.time()})
            with suppress(subprocess.TimeoutExpired):
                simulator.wait(SAMPLE_INTERVAL_S)
    (directory / SAMPLES_FILE_NAME).write_text(json.dumps(samples))
    return simulator.returncode


@dataclass
class Step:
    waits_s: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    # For each counter, the mean rate of each process.
    rates: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    event_counts: Counter[str] = field(default_factory=Counter)
    segment_counts: Counter[str] = field(default_factory=Counter)
    stalled_s: float = 0
    open_s: float = 0


def split_period(start_s: float, end_s: float, step_s: float) -> Iterator[tuple[int, float]]:
    for index in range(int(start_s // step_s), int(end_s // step_s) + 1):
        yield index, min(end_s, (index + 1) * step_s) - max(start_s, index * step_s)


def add_history(directory: Path, steps: dict[int, Step], step_s: float) -> set[str]:
    """Return the ids of the stock viewers."""
    stock_ids, open_times = set(), {}
    with (directory / "history.jsonl").open() as history:
        for event in map(json.loads, history):
            name, step = event["event"], steps[int(event["time"] // step_s)]
            if name == "action" and event["type"] == "open":
                open_times[event["viewer_id"]] = event["time"]
            elif name == "playback":
                for index, duration_s in split_period(open_times[event["viewer_id"]], event["time"], step_s):
                    steps[index].open_s += duration_s
            elif name == "stall":
                for index, duration_s in split_period(event["start_time"], event["time"], step_s):
                    steps[index].stalled_s += duration_s
            elif name == "request":
                if event["kind"] == "link":
                    stock_ids.add(event["viewer_id"])
                if event["kind"] == "segment" and event["status"] == 200:
                    step.segment_counts[event["rendition"]] += 1
                elif "error" in event and event.get("purpose", "play") == "play":
                    step.event_counts[f"{event['kind']} {event['error']}"] += 1
            elif name == "placement_changed":
                step.event_counts[f"placement {event['cause']}"] += 1
            elif name in COUNTED_EVENTS:
                step.event_counts[name] += 1
    return stock_ids


def add_waits(directory: Path, steps: dict[int, Step], step_s: float, stock_ids: set[str]) -> None:
    for wait in json.loads((directory / "waits.json").read_text()):
        step = steps[int(wait["start_time"] // step_s)]
        player = "stock" if wait["viewer_id"] in stock_ids else "own"
        group = "opens" if wait["kind"] == "open" else "cold" if wait["is_cold"] else "warm"
        for name in (f"all {group}", classify_wait(wait | {"player": player})):
            step.waits_s[name].append(wait["wait_s"])
        step.event_counts["unserved waits"] += not wait["is_served"]


def add_samples(directory: Path, steps: dict[int, Step], step_s: float) -> None:
    with (directory / "history.jsonl").open() as history, (directory / "logs/simulator.log").open() as log:
        run = next(event for event in map(json.loads, history) if event["event"] == "run")
        start_time = json.loads(log.readline())["time"] - run["time"]
    for samples in json.loads((directory / SAMPLES_FILE_NAME).read_text()).values():
        rates: dict[tuple[int, str], list[float]] = defaultdict(list)
        for first, last in pairwise(samples):
            index = int(((first["time"] + last["time"]) / 2 - start_time) // step_s)
            for name in first.keys() & last.keys() - {"time"}:
                rates[index, name].append((last[name] - first[name]) / (last["time"] - first["time"]))
        for (index, name), values in rates.items():
            steps[index].rates[name].append(fmean(values))


def print_step(step: Step, total_s: float) -> None:
    print(f"  {step.open_s / total_s:.0f} viewers, stalled for {100 * step.stalled_s / max(1, step.open_s):.3f}%")
    print(f"  segments a second: {step.segment_counts.total() / total_s:.1f}; in all {dict(step.segment_counts)}")
    for name, waits_s in sorted(step.waits_s.items()):
        print(f"  {name} ({len(waits_s)}): {format_percentiles(waits_s, 2)} s")
    print("  events:", dict(sorted((+step.event_counts).items())))
    rates = [
        f"{name.removeprefix('playhead_')} {fmean(values):.2f} / {max(values):.2f}"
        for name, values in sorted(step.rates.items())
        if max(values) >= 0.5 or name.endswith("cores")
    ]
    print("  rates, mean / busiest:", "; ".join(rates))


def print_report(directories: list[Path], step_s: float) -> None:
    steps: dict[int, Step] = defaultdict(Step)
    for directory in directories:
        add_waits(directory, steps, step_s, add_history(directory, steps, step_s))
        add_samples(directory, steps, step_s)
        summary = json.loads((directory / "summary.json").read_text())
        print(f"{directory}: violations {dict(+Counter(summary['violations']))}")
    print("Waits are p50 / p90 / p99 / maximum, and count in the step in which they began.")
    for index in range(round(summary["duration_s"] / step_s)):
        print(f"From {index * step_s:.0f} s:")
        print_step(steps[index], step_s * len(directories))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    actions = parser.add_subparsers(dest="action", required=True)
    record = actions.add_parser("record", help="run the simulator and sample its hosts")
    record.add_argument("directory", type=Path, help="the --output-dir of the command")
    record.add_argument("command", nargs="+")
    report = actions.add_parser("report", help="print the figures of each step")
    report.add_argument("directories", type=Path, nargs="+")
    report.add_argument("--step-s", type=float, default=STEP_S)
    arguments = parser.parse_args()
    if arguments.action == "record":
        sys.exit(record_run(arguments.directory, arguments.command))
    print_report(arguments.directories, arguments.step_s)


if __name__ == "__main__":
    main()

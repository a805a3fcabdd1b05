#!/usr/bin/env python3
"""Show where the time of a simulator run goes: on its machines, in its phases and within its waits.

    time_breakdown.py record DIR -- playhead-sim bench WORKLOAD --output-dir DIR ...    # on each machine
    time_breakdown.py report MERGED_DIR DIR... [--from-s T] [--to-s T]

`record` writes DIR/timing.json, which is all that `report` reads of a part. It needs only the standard library.
"""

import argparse
import json
import math
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from statistics import fmean

from workload_parts import Json

TIMING_FILE_NAME = "timing.json"
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
PERCENTS = (50, 90, 99, 100)
# Each moment of a wait belongs to the first of these for which the viewer has a request open.
WAIT_PARTS = ["open", "seek_point", "segment", "earlier_segment", "refused", "abandoned", "unanswered", "no_request"]


def read_machine_counters() -> dict[str, float]:
    ticks = map(float, Path("/proc/stat").read_text().split()[1:])
    counters = {"time": time.time(), **dict(zip(CPU_STATES, ticks)), "playhead": 0}
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(ProcessLookupError, FileNotFoundError):
            name, _, fields = (path / "stat").read_text().rpartition(") ")
            if name.endswith(("(playhead", "(playhead-worker")):
                counters["playhead"] += sum(map(float, fields.split()[11:15]))
    for resource in ("cpu", "io"):
        counters[f"{resource}_pressure_s"] = int(Path("/proc/pressure", resource).read_text().split()[4][6:]) / 1e6
    interfaces = [path for path in Path("/sys/class/net").iterdir() if (path / "device").exists()]
    counters["sent_bytes"] = sum(int((path / "statistics/tx_bytes").read_text()) for path in interfaces)
    return counters


def classify_request(request: Json, wait: Json) -> str:
    if request["status"] == 0 and "prefix_size" not in request:
        return "abandoned" if request["error"] == "cancelled" else "unanswered"
    if request["status"] >= 400:
        return "refused"
    if request["kind"] == "segment":
        return "segment" if request["index"] == wait["index"] else "earlier_segment"
    return "seek_point" if request["kind"] == "seek_point" else "open"


def split_wait(wait: Json, requests: Iterable[Json]) -> dict[str, float]:
    """Divide the wait among WAIT_PARTS by the viewer's requests that were sent during it."""
    start_time, end_time = wait["start_time"], wait["end_time"]
    periods = [
        (request["sent_time"], min(request["time"], end_time), classify_request(request, wait))
        for request in requests
        if start_time <= request["sent_time"] < end_time
    ]
    parts_s: dict[str, float] = defaultdict(float)
    for begin, end in pairwise(sorted({start_time, end_time}.union(*(period[:2] for period in periods)))):
        parts = [part for sent_time, reply_time, part in periods if sent_time <= begin < reply_time]
        parts_s[min(parts, key=WAIT_PARTS.index, default="no_request")] += end - begin
    return parts_s


def read_part(directory: Path) -> Json:
    events: dict[str, list[Json]] = defaultdict(list)
    requests: dict[str, list[Json]] = defaultdict(list)
    with (directory / "history.jsonl").open() as history:
        for event in map(json.loads, history):
            if event["event"] in ("run", "hosts_converged", "film_ready", "wait"):
                events[event["event"]].append(event)
            elif event["event"] == "request" and (
                event["kind"] in ("open", "link", "master", "seek_point") or event.get("purpose") == "play"
            ):
                requests[event["viewer_id"]].append(event)
    with (directory / "logs/simulator.log").open() as log:
        start_time = json.loads(log.readline())["time"] - events["run"][0]["time"]
    stock_ids = {viewer_id for viewer_id, sent in requests.items() if sent[0]["kind"] == "link"}
    return {
        "start_time": start_time,
        "fleet_starts": [[event["start_time"], event["time"]] for event in events["hosts_converged"]],
        "imports": [[event["time"] - event["index_s"], event["time"]] for event in events["film_ready"]],
        "waits": {
            get_wait_key(wait): {
                "player": "stock" if wait["viewer_id"] in stock_ids else "own",
                "parts_s": split_wait(wait, requests[wait["viewer_id"]]),
            }
            for wait in events["wait"]
        },
    }


def get_wait_key(wait: Json) -> str:
    return f"{wait['viewer_id']} {wait['start_time']:.6f}"


def record_part(directory: Path, command: list[str]) -> int:
    """Run command, and return its exit code."""
    samples = []
    with subprocess.Popen(command) as simulator:
        while simulator.poll() is None:
            samples.append(read_machine_counters())
            time.sleep(1)
    if simulator.returncode in (0, 1):
        part = read_part(directory)
        part["samples"] = [sample | {"time": sample["time"] - part["start_time"]} for sample in samples]
        (directory / TIMING_FILE_NAME).write_text(json.dumps(part))
    return simulator.returncode


def format_percentiles(values: Iterable[float], digit_count: int) -> str:
    ordered = sorted(values)
    return " / ".join(f"{ordered[math.ceil(len(ordered) * percent / 100) - 1]:.{digit_count}f}" for percent in PERCENTS)


def compute_usage(samples: list[dict[str, float]], from_s: float, to_s: float) -> dict[str, float]:
    """Return a machine's mean use of its resources in the period, in percent unless the name has a unit."""
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - time_s)) for time_s in (from_s, to_s))
    change = {name: last[name] - first[name] for name in first}
    tick_count, duration_s = max(1, sum(change[state] for state in CPU_STATES)), max(1, change["time"])
    idle_count = change["idle"] + change["iowait"]
    return {
        "hosts and workers": 100 * change["playhead"] / tick_count,
        "other programs": 100 * (tick_count - idle_count - change["steal"] - change["playhead"]) / tick_count,
        "hypervisor": 100 * change["steal"] / tick_count,
        "idle": 100 * idle_count / tick_count,
        "a task waits for a core": 100 * change["cpu_pressure_s"] / duration_s,
        "a task waits for the disk": 100 * change["io_pressure_s"] / duration_s,
        "sent Mbit/s": change["sent_bytes"] * 8e-6 / duration_s,
    }


def print_machines(parts: Sequence[Json], from_s: float, to_s: float) -> None:
    for role, has_hosts in [("host", True), ("client", False)]:
        samples = [part["samples"] for part in parts if bool(part["fleet_starts"]) == has_hosts]
        usages = [compute_usage(machine_samples, from_s, to_s) for machine_samples in samples]
        for name in usages[0] if usages else []:
            print(f"  {len(usages)} {role} machines, {name}: {format_percentiles((u[name] for u in usages), 0)}")


def print_phase(name: str, parts: Sequence[Json]) -> None:
    periods = [period for part in parts for period in part[name]]
    start_s, end_s = min(period[0] for period in periods), max(period[1] for period in periods)
    end_times = format_percentiles((period[1] - start_s for period in periods), 1)
    durations = format_percentiles((period[1] - period[0] for period in periods), 1)
    print(f"{name} ({len(periods)}): finished after {end_times} s, each in {durations} s")
    print_machines(parts, start_s, end_s)


def classify_wait(wait: Json) -> str:
    content = "source" if wait["rendition"] == "source" else "cold transcode" if wait["is_cold"] else "saved transcode"
    return f"{wait['player']} player, {'open' if wait['kind'] == 'open' else 'seek or switch'}, {content}"


def format_mean_parts(waits: Sequence[Json], member: str) -> str:
    totals_s: Counter[str] = Counter()
    for wait in waits:
        totals_s.update(wait[member])
    return ", ".join(
        f"{name} {total_s / len(waits):.3f}" for name, total_s in totals_s.most_common() if total_s >= len(waits) / 2000
    )


def print_waits(waits: Iterable[Json]) -> None:
    classes = defaultdict(list)
    for wait in sorted(waits, key=itemgetter("wait_s")):
        classes[classify_wait(wait)].append(wait)
    for name, ordered in sorted(classes.items()):
        print(f"{name} ({len(ordered)}): {format_percentiles((wait['wait_s'] for wait in ordered), 3)} s")
        fastest, slowest = ordered[: math.ceil(0.9 * len(ordered))], ordered[len(ordered) * 99 // 100 :]
        for label, group in [("fastest 90%", fastest), ("slowest 1%", slowest)]:
            print(
                f"  {label}, mean {fmean(wait['wait_s'] for wait in group):.3f}: {format_mean_parts(group, 'parts_s')}"
            )
            if name.endswith("cold transcode"):
                floor_s = fmean([wait["floor_s"] for wait in group if wait["floor_s"] is not None] or [math.nan])
                print(f"    floor {floor_s:.3f}; stages: {format_mean_parts(group, 'stages_s')}")


def print_report(merged_directory: Path, directories: list[Path], from_s: float, to_s: float) -> None:
    parts = [json.loads((directory / TIMING_FILE_NAME).read_text()) for directory in directories]
    to_s = min(to_s, json.loads((merged_directory / "summary.json").read_text())["duration_s"])
    print("Figures are p50 / p90 / p99 / maximum; those of machines are percentages unless they have a unit.")
    print_phase("fleet_starts", parts)
    print_phase("imports", parts)
    print(f"workload from {from_s:.0f} to {to_s:.0f} s")
    print_machines(parts, from_s, to_s)
    details = {key: detail for part in parts for key, detail in part["waits"].items()}
    waits = json.loads((merged_directory / "waits.json").read_text())
    print_waits(wait | details[get_wait_key(wait)] for wait in waits if from_s <= wait["start_time"] < to_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    actions = parser.add_subparsers(dest="action", required=True)
    record = actions.add_parser("record", help="run one part and sample its machine")
    record.add_argument("directory", type=Path, help="the --output-dir of the command")
    record.add_argument("command", nargs="+")
    report = actions.add_parser("report", help="print the breakdown")
    report.add_argument("merged_directory", type=Path, help="the directory with waits.json and summary.json")
    report.add_argument("directories", type=Path, nargs="+", help="for each part, a directory with its timing.json")
    report.add_argument("--from-s", type=float, default=0, help="leave out what began before this time of the run")
    report.add_argument("--to-s", type=float, default=math.inf, help="leave out what began at or after this time")
    arguments = parser.parse_args()
    if arguments.action == "record":
        sys.exit(record_part(arguments.directory, arguments.command))
    print_report(arguments.merged_directory, arguments.directories, arguments.from_s, arguments.to_s)


if __name__ == "__main__":
    main()

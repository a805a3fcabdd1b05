#!/usr/bin/env python3
"""Run the sites-* workloads on one machine, and print the figures of docs/sites.md, pooled over the seeds.

Each run is scaled, and split into parts on loopback addresses, because the relays of 99 hosts need more descriptors
than one process may have. Runs that the output directory already has are not repeated. Other options are passed on to
`playhead-sim bench`. The exit code is 1 if a figure misses its limit or has too few samples.
"""

import argparse
import json
import math
import os
import random
import resource
import secrets
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

from generate_workloads import list_generators
from workload_parts import Json

SIMULATOR = Path(os.environ.get("PLAYHEAD_BIN_DIR", Path(__file__).parents[1] / "build/bin")) / "playhead-sim"
WORKLOAD_NAMES = ["sites-outage", "sites-slow", "sites-restart", "sites-doubling", "sites-halving"]
# Each pair of hosts has up to three connections in each direction, and a relayed one takes two descriptors.
DESCRIPTORS_PER_CALLER = 6
CLIENT_PART_COUNT = 3
TRANSITION_S = 30
MIN_COLD_COUNT = 300
MAX_COLD_P99_S = 1.5
MAX_TRANSITION_P99_S = 4
MAX_STALL_RATIO = 0.0001
MAX_REPORT_DELAY_S = 30
SAFE_BUFFER_S = 10
MIN_SHOWN_STAGE_S = 0.1
SLOW_RESOURCES = {"cpu": "cpu", "disk": "disk", "loss": "network"}


@dataclass
class Figure:
    text: str
    is_met: bool


def generate_workload(name: str, seed: int, host_count: int) -> Json:
    """A fleet that is doubled or halved has host_count hosts at its smallest."""
    is_resized = name in ("sites-doubling", "sites-halving", "sites-shutdown")
    generate = list_generators(2 * host_count if is_resized else host_count)[name]
    return {"name": name, "seed": seed, **generate(random.Random(seed))}


def run_split_workload(workload: Json, directory: Path, options: list[str], host_prefix: Sequence[str] = ()) -> None:
    """Run all parts, those with hosts behind host_prefix, and merge them into directory. A violation is no failure."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "workload.json").write_text(json.dumps(workload))
    host_count = workload["hosts"]["count"]
    (directory / "secret").write_text(secrets.token_hex(32))
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    host_part_count = math.ceil(DESCRIPTORS_PER_CALLER * host_count**2 / descriptor_limit)
    network = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(256)}"
    addresses = [f"{network}.{1 + index}" for index in range(host_part_count + CLIENT_PART_COUNT)]
    command: list[str | Path] = [SIMULATOR, "bench", directory / "workload.json", "--scaled", *options]
    command += ["--secret-file", directory / "secret", "--host-machines", ",".join(addresses[:host_part_count])]
    command += ["--client-machines", ",".join(addresses[host_part_count:])]
    part_directories = [directory / f"part-{index}" for index in range(len(addresses))]
    with (directory / "output.log").open("w") as log, ThreadPoolExecutor(len(addresses)) as waiters:
        prefixes = [host_prefix] * host_part_count + [()] * CLIENT_PART_COUNT
        parts = [
            subprocess.Popen([*prefix, *command, "--part", str(index), "--output-dir", path], stdout=log, stderr=log)
            for index, (prefix, path) in enumerate(zip(prefixes, part_directories))
        ]

        def wait_for_part(part: subprocess.Popen[bytes]) -> None:
            if part.wait() not in (0, 1):
                for other_part in parts:
                    other_part.terminate()

        list(waiters.map(wait_for_part, parts))
        subprocess.run(
            [SIMULATOR, "merge", *part_directories, "--output-dir", directory], stdout=log, stderr=log, check=False
        )


def read_cold_waits(directories: list[Path]) -> list[Json]:
    waits = [wait for path in directories for wait in json.loads((path / "waits.json").read_text())]
    return [wait for wait in waits if wait["is_cold"] and wait["kind"] != "open"]


def pool_waits(directories: list[Path], from_s: float, to_s: float) -> Json:
    command: list[str | Path] = [SIMULATOR, "pool", *directories, "--from-s", str(from_s), "--to-s", str(to_s)]
    waits: Json = json.loads(subprocess.run([*command, "--json"], stdout=subprocess.PIPE, check=False).stdout)["waits"]
    # The source rendition of a kept film counts as cold, but needs no encoder.
    transcodes_s = sorted(
        wait["wait_s"]
        for wait in read_cold_waits(directories)
        if wait["rendition"] != "source" and from_s <= wait["start_time"] < to_s
    )
    p99_s = transcodes_s[math.ceil(0.99 * len(transcodes_s)) - 1] if transcodes_s else 0
    return waits | {"cold_transcode": {"count": len(transcodes_s), "p99_s": p99_s}}


def judge_waits(period_name: str, waits: Json, wait_class: str, max_p99_s: float) -> Figure:
    figures, cold_count = waits[wait_class], waits["cold"]["count"]
    percentiles = " / ".join(f"{figures[name]:.2f}" for name in ("p50_s", "p99_s", "max_s"))
    text = f"{period_name}: {wait_class} p50 / p99 / max {percentiles} s ({figures['count']} waits, {cold_count} cold)"
    text += "; {count} cold transcodes, p99 {p99_s:.2f} s".format(**waits["cold_transcode"])
    return Figure(text, figures["p99_s"] <= max_p99_s and cold_count >= MIN_COLD_COUNT)


def read_stalls(directory: Path) -> list[Json]:
    with (directory / "history.jsonl").open() as history:
        return [json.loads(line) for line in history if '"event":"stall"' in line]


def judge_outage(directories: list[Path], workload: Json) -> list[Figure]:
    fault = workload["faults"][0]
    return_s = fault["at_s"] + fault["for_s"]
    stalls = [stall for path in directories for stall in read_stalls(path) if stall["peak_buffer_s"] >= SAFE_BUFFER_S]
    figures = []
    for name, start_s, end_s in [("loss", fault["at_s"], return_s), ("return", return_s, workload["duration_s"])]:
        settled_s = start_s + TRANSITION_S
        first_waits, later_waits = pool_waits(directories, start_s, settled_s), pool_waits(
            directories, settled_s, end_s
        )
        stall_count = sum(start_s <= stall["start_time"] < settled_s for stall in stalls)
        figures += [
            judge_waits(f"{name}, first {TRANSITION_S} s", first_waits, "all", MAX_TRANSITION_P99_S),
            Figure(f"{name}: {stall_count} stalls after {SAFE_BUFFER_S} s of buffer", stall_count == 0),
            judge_waits(f"{name}, afterwards", later_waits, "cold", MAX_COLD_P99_S),
        ]
    return figures


def judge_slow_hosts(summaries: list[Json]) -> list[Figure]:
    figures = []
    for cause, resource_name in SLOW_RESOURCES.items():
        hosts = [host for summary in summaries for host in summary["slow_hosts"] if host["cause"] == cause]
        delays_s = [host["reported_after_s"] for host in hosts if host.get("reported_resource") == resource_name]
        delay_s = max(delays_s, default=math.inf)
        text = f"{cause}: {len(delays_s)} of {len(hosts)} hosts named it, within {delay_s:.1f} s"
        figures.append(Figure(text, len(delays_s) == len(hosts) and delay_s <= MAX_REPORT_DELAY_S))
    return figures


def judge_runs(directories: list[Path]) -> list[Figure]:
    summaries = [json.loads((path / "summary.json").read_text()) for path in directories]
    workload = json.loads((directories[0] / "workload.json").read_text())
    faults = workload.get("faults", [{"at_s": 0, "type": None}])
    if faults[0]["type"] == "stop_site":
        figures = judge_outage(directories, workload)
    else:
        waits = pool_waits(directories, faults[0]["at_s"], workload["duration_s"])
        stall_s, played_s = (sum(summary[name] for summary in summaries) for name in ("stall_s", "played_s"))
        stall_ratio = stall_s / (stall_s + played_s)
        figures = [
            judge_waits(f"from {faults[0]['at_s']} s", waits, "cold", MAX_COLD_P99_S),
            Figure(f"stall ratio {stall_ratio:.4%} of {played_s:.0f} s", stall_ratio <= MAX_STALL_RATIO),
        ]
    if faults[0]["type"] == "slow_host":
        figures += judge_slow_hosts(summaries)
    counts = {name: sum(summary["violations"][name] for summary in summaries) for name in summaries[0]["violations"]}
    counts["unserved"] = sum(summary["unserved_count"] for summary in summaries)
    failures = ", ".join(f"{count} {name}" for name, count in counts.items() if count > 0)
    return [*figures, Figure(failures or "no violation, no unserved wait", not failures)]


def describe_wait(wait: Json) -> str:
    parts_s = {"floor": wait["floor_s"] or 0, **wait["stages_s"]}
    parts = ", ".join(f"{name} {part_s:.2f}" for name, part_s in parts_s.items() if part_s >= MIN_SHOWN_STAGE_S)
    return f"{wait['wait_s']:.2f} s at {wait['start_time']:.0f} s, {wait['kind']} in {wait['rendition']}: {parts}"


def describe_violation(example: Json) -> str:
    evidence = example["evidence"]
    fields = [evidence[name] for name in ("event", "action", "cause", "detail", "error") if name in evidence]
    return f"{example['reason']} at {evidence['time']:.1f} s, host {evidence.get('host_index')}: {', '.join(fields)}"


def list_details(directories: list[Path], count: int) -> list[str]:
    """Describe up to count violations, and the count slowest cold waits."""
    summaries = [json.loads((path / "summary.json").read_text()) for path in directories]
    examples = [example for summary in summaries for example in summary["violation_examples"]]
    cold_waits = sorted(read_cold_waits(directories), key=itemgetter("wait_s"), reverse=True)
    return [*map(describe_violation, examples[:count]), *map(describe_wait, cold_waits[:count])]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    names = [name for name in list_generators(1) if name.startswith(("sites", "evening-premiere"))]
    parser.add_argument("--workloads", nargs="+", choices=names, default=WORKLOAD_NAMES, help="the workloads to run")
    parser.add_argument("--seeds", nargs="+", type=int, default=list(range(1, 9)), help="one run for each")
    parser.add_argument("--hosts", type=int, default=99, help="the size of the fleet")
    parser.add_argument("--jobs", type=int, default=1, help="the number of simultaneous runs")
    parser.add_argument("--details", type=int, default=3, help="how many violations and slowest cold waits to print")
    arguments, options = parser.parse_known_args()
    runs: dict[tuple[str, int], Path] = {
        (name, seed): arguments.output_directory / f"{name}-{seed}"
        for seed in arguments.seeds
        for name in arguments.workloads
    }

    def complete_run(run: tuple[str, int]) -> bool:
        if not (runs[run] / "summary.json").exists():
            run_split_workload(generate_workload(*run, arguments.hosts), runs[run], options)
        return (runs[run] / "summary.json").exists()

    with ThreadPoolExecutor(arguments.jobs) as jobs:
        is_complete = dict(zip(runs, jobs.map(complete_run, runs)))
    is_met = True
    for name in arguments.workloads:
        directories = [path for run, path in runs.items() if run[0] == name and is_complete[run]]
        figures = judge_runs(directories) if directories else []
        failed_runs = [run for run in runs if run[0] == name and not is_complete[run]]
        figures += [Figure(f"a run failed; see {runs[run] / 'output.log'}", False) for run in failed_runs]
        print(f"{name}, {len(directories)} runs")
        for figure in figures:
            print(f"  {'met ' if figure.is_met else 'MISS'} {figure.text}")
            is_met = is_met and figure.is_met
        for line in list_details(directories, arguments.details):
            print(f"    {line}")
    sys.exit(0 if is_met else 1)


if __name__ == "__main__":
    main()

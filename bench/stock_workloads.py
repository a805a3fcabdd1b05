#!/usr/bin/env python3
"""Run four scaled workloads with Playhead's player, and with half of the viewers on stock players, and compare them.

The seeds are pooled. The exit code is 1 for a violation, or if a figure with stock viewers is over 25% higher.
"""

import argparse
import itertools
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from site_faults import SIMULATOR

WORKLOAD_NAMES = ["dithering", "stray-probes", "seek-storm", "evening-library"]
PLAYER_OPTIONS: dict[str, list[str]] = {"own": [], "stock": ["--stock"]}
SCALE_OPTIONS = "--scaled --byte-divisor 16 --peer-divisor 4".split()
# The cost model's core-seconds per film second at 3.3 Mbit/s. A scaled encoder sleeps instead.
ENCODING_COSTS = {"1080p": 1.11, "720p": 0.69, "480p": 0.67, "360p": 0.51}
MAX_RATIO = 1.25


def run_workload(directory: Path, name: str) -> None:
    command: list[str | Path] = [SIMULATOR, "bench", directory / f"{name}.json", "--output-dir", directory / name]
    with (directory / f"{name}.log").open("w") as log:
        subprocess.run([*command, *SCALE_OPTIONS], stdout=log, stderr=log)


def pool_runs(runs: list[Path]) -> dict[str, float]:
    summaries = [json.loads((run / "summary.json").read_text()) for run in runs]
    cold = json.loads(subprocess.run([SIMULATOR, "pool", "--json", *runs], capture_output=True).stdout)["waits"]["cold"]
    counts = [summary["encoder"]["encoded_segment_counts"] for summary in summaries]
    return {
        "violation_count": sum(sum(summary["violations"].values()) for summary in summaries),
        "cold_count": cold["count"],
        "cold_p99_s": round(cold["p99_s"], 2),
        "encoder_work": round(sum(run.get(name, 0) * cost for run in counts for name, cost in ENCODING_COSTS.items())),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--job-count", type=int, default=1, help="concurrent runs; each needs about a core")
    options = parser.parse_args()
    directories = {
        (player, seed): options.output_directory / f"{player}-{seed}"
        for seed, player in itertools.product(options.seeds, PLAYER_OPTIONS)
    }
    for (player, seed), directory in directories.items():
        command = [sys.executable, str(Path(__file__).with_name("generate_workloads.py")), str(directory)]
        subprocess.run([*command, f"--seed={seed}", *PLAYER_OPTIONS[player]], stdout=subprocess.DEVNULL, check=True)
    with ThreadPoolExecutor(options.job_count) as pool:
        jobs = itertools.product(reversed(WORKLOAD_NAMES), directories.values())
        list(pool.map(lambda job: run_workload(job[1], job[0]), jobs))
    has_miss = False
    for name in WORKLOAD_NAMES:
        own, stock = (
            pool_runs([directories[player, seed] / name for seed in options.seeds]) for player in PLAYER_OPTIONS
        )
        print(name, *(f"{key} {own[key]} / {stock[key]}" for key in own), sep="; ")
        has_miss |= own["violation_count"] + stock["violation_count"] > 0
        has_miss |= any(stock[key] > MAX_RATIO * own[key] for key in ("cold_p99_s", "encoder_work"))
    sys.exit(has_miss)


if __name__ == "__main__":
    main()

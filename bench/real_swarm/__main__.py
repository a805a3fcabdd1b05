"""Runs the seeds side by side and reports. Exits with 1 for a violation, and with 2 for a run that failed."""

import json
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path

from harness.process import Json

from .options import Options, parse_options
from .report import find_violations, list_checked_segments, summarize_results
from .source import Source, load_source, prepare_film

# The network namespace has no route out. The PID namespace ends all processes of a run with its first.
UNSHARE_COMMAND = "setpriv --pdeathsig KILL unshare --net --pid --mount-proc --kill-child".split()
if os.geteuid() != 0:
    UNSHARE_COMMAND.append("--map-root-user")


def run_in_namespaces(options: Options, source: Source, seed: int) -> Json | None:
    """Return the seed's result, or None if its run failed."""
    directory = options.output_directory / f"seed-{seed}"
    directory.mkdir(parents=True, exist_ok=True)
    result_path = directory / "result.json"
    with tempfile.TemporaryDirectory(dir=directory) as work_directory, (directory / "run.log").open("w") as log:
        status = subprocess.run(
            [*UNSHARE_COMMAND, sys.executable, "-m", f"{__package__}.run"],
            input=pickle.dumps((options, source, seed, Path(work_directory), result_path)),
            stdout=log,
            stderr=log,
            env=os.environ | {"PLAYHEAD_BIN_DIR": str(options.playhead_directory)},
        ).returncode
        for path in Path(work_directory).glob("*.log"):
            shutil.move(path, directory / path.name)
    print(f"seed {seed}: " + (f"failed, see {log.name}" if status else "done"), flush=True)
    return None if status else dict(json.loads(result_path.read_text()))


def print_figures(figures: Json) -> None:
    for name, value in figures.items():
        text = "  ".join(f"{key} {item}" for key, item in value.items()) if isinstance(value, dict) else value
        print(f"{name:27}{text}", flush=True)


def main() -> int:
    options = parse_options(sys.argv[1:])
    source = load_source(prepare_film(options), options.piece_bytes)
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with ThreadPoolExecutor(options.job_count) as executor:
        results = list(filter(None, executor.map(partial(run_in_namespaces, options, source), seeds)))
    if not results:
        return 2
    figures = summarize_results(options, results)
    print_figures(figures)
    checks = {
        "failed_run_count": len(seeds) - len(results),
        "checked_segment_count": len(list_checked_segments(options, results)),
        "violations": find_violations(options, source, results),
    }
    print_figures(checks)
    summary = {"options": asdict(options)} | figures | checks
    (options.output_directory / "summary.json").write_text(json.dumps(summary, indent=1, default=str))
    return 1 if checks["violations"] else 2 if checks["failed_run_count"] else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Overload the proxies of a fleet with new viewers, and print what those who were already playing get.

All hosts share the last CPU of the affinity mask, and the simulated players have the others. Every segment is saved, so
only the proxies lack CPU time. Options that are not listed are passed on to `playhead-sim bench`.
"""

import argparse
import json
import os
import random
from collections import Counter
from pathlib import Path

from site_faults import run_split_workload
from workload_parts import MIB, Json, draw_times, make_action, make_film, make_viewer, make_workload

FILM_COUNT = 10
FILM_DURATION_S = 600
RENDITION = "480p"
FIRST_PERIOD_S = (0, 20)
RUSH_PERIOD_S = (30, 40)
DURATION_S = 100
INTERVAL_S = 10


def make_rush_workload(seed: int, host_count: int, first_count: int, rush_count: int) -> Json:
    """The first first_count viewers open before the rush. Every viewer seeks once a minute on average."""
    rng = random.Random(seed)
    presaved = [{"rendition": RENDITION, "from_s": 0, "to_s": FILM_DURATION_S}]
    fields = {"duration_s": FILM_DURATION_S, "size_bytes": 250_000_000, "chapters_s": [], "presaved": presaved}
    films = [make_film(rng, index, 50, 10, MIB) | fields for index in range(FILM_COUNT)]
    viewers = []
    for period_s in [FIRST_PERIOD_S] * first_count + [RUSH_PERIOD_S] * rush_count:
        open_s = rng.uniform(*period_s)
        actions = [make_action(open_s, "open", position_s=rng.randrange(400), rendition=RENDITION)]
        for at_s in draw_times(open_s, DURATION_S - 15, lambda: 6 + rng.expovariate(1 / 54)):
            actions.append(make_action(at_s, "seek", position_s=rng.randrange(400)))
        viewers.append(make_viewer(rng.choices(films, [1 / rank for rank in range(1, FILM_COUNT + 1)])[0], actions))
    return {"name": "proxy-overload", "seed": seed, **make_workload(DURATION_S, host_count, films, viewers)}


def print_figures(directory: Path, first_count: int) -> None:
    counts: dict[str, Counter[int]] = {}
    interrupted_s = 0.0
    for path in directory.glob("part-*/history.jsonl"):
        for event in (json.loads(line) for line in path.open() if '"viewer_id"' in line):
            group = "first" if int(event["viewer_id"].removeprefix("viewer-")) < first_count else "rush"
            if event["event"] in ("wait", "stall") and group == "first":
                interrupted_s += max(0, event["time"] - max(event["start_time"], RUSH_PERIOD_S[0]))
            elif event["event"] == "request" and event["kind"] in ("open", "statement", "segment"):
                name = f"{group} {event['kind']} {event.get('error', 'ok')}"
                counts.setdefault(name, Counter())[int(event["time"]) // INTERVAL_S] += 1
    intervals = range(DURATION_S // INTERVAL_S)
    print(f"{'requests from second':<34}", *(f"{INTERVAL_S * interval:>6}" for interval in intervals))
    for name in sorted(name for name in counts if "cancelled" not in name):
        print(f"{name:<34}", *(f"{counts[name][interval]:>6}" for interval in intervals))
    ratio = interrupted_s / first_count / (DURATION_S - RUSH_PERIOD_S[0])
    print(f"from the rush on, the first viewers waited or stalled for {ratio:.2%} of the time")
    violations = json.loads((directory / "summary.json").read_text())["violations"]
    print("violations:", {name: count for name, count in violations.items() if count > 0})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hosts", type=int, default=6, help="the size of the fleet")
    parser.add_argument("--viewers", type=int, default=200, help="the viewers who play before the rush")
    parser.add_argument("--rush-viewers", type=int, default=2000, help="the viewers who arrive within 10 s")
    arguments, options = parser.parse_known_args()
    workload = make_rush_workload(arguments.seed, arguments.hosts, arguments.viewers, arguments.rush_viewers)
    *client_cpus, host_cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, client_cpus)
    run_split_workload(workload, arguments.output_directory, options, ["taskset", "--cpu-list", str(host_cpu)])
    print_figures(arguments.output_directory, arguments.viewers)


if __name__ == "__main__":
    main()

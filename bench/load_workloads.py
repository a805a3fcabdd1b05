#!/usr/bin/env python3
"""Write workloads that take the design target's mix of viewers to a fleet's limits, for full-cost hosts on one machine.

So that the data fits it, all viewers but those of unsaved transcodes seek within the first WINDOW_S of a film.
"""

import argparse
import json
import random
from collections.abc import Callable
from functools import partial
from operator import itemgetter
from pathlib import Path

import premiere_workload as target
from workload_parts import (
    LAST_TARGET_S,
    SEEK_BAR_TOLERANCE_S,
    Json,
    add_seek_tolerance,
    draw_position,
    make_action,
    make_evening_viewer,
    make_workload,
    merge_ranges,
    use_shipped_player_policies,
)

STEP_S = 45
ARRIVAL_S = 10
WINDOW_S = 200
# The buffer, a tolerance and a keyframe interval.
PRESAVED_MARGIN_S = 60


def draw_sessions(viewer_counts: list[int]) -> list[tuple[int, int]]:
    """Return each viewer's first step and the step at which it leaves. The last to come are the first to leave."""
    sessions = []
    first_steps: list[int] = []
    for step, count in enumerate([*viewer_counts, 0]):
        sessions += [(first_step, step) for first_step in first_steps[count:]]
        first_steps = first_steps[:count] + [step] * (count - len(first_steps))
    return sorted(sessions)


def make_session_viewer(rng: random.Random, film: Json, session: tuple[int, int]) -> Json:
    open_s, close_s = session[0] * STEP_S + rng.uniform(0, ARRIVAL_S), session[1] * STEP_S
    if film["id"] == "film-0":
        viewer = target.make_premiere_viewer(rng, film, 0)
    else:
        viewer = make_evening_viewer(rng, film, close_s + STEP_S)[0]
        viewer = target.play_source(viewer) if rng.random() < target.SOURCE_VIEWER_FRACTION else viewer
    offset_s = open_s - viewer["actions"][0]["at_s"]
    actions = [action | {"at_s": round(action["at_s"] + offset_s, 3)} for action in viewer["actions"]]
    actions = [action for action in actions if action["at_s"] < close_s]
    return viewer | {"actions": [*actions, make_action(close_s, "close")]}


def add_simultaneous_seeks(rng: random.Random, viewer: Json, times_s: list[int]) -> None:
    seeks = [
        make_action(at_s, "seek", position_s=draw_position(rng), tolerance_s=SEEK_BAR_TOLERANCE_S) for at_s in times_s
    ]
    viewer["actions"] = sorted(viewer["actions"] + seeks, key=itemgetter("at_s"))


def confine_viewer(viewer: Json) -> list[Json]:
    """Move the viewer's targets into the window, and return the ranges that it can then reach."""
    ranges, position_s, rendition = [], 0.0, ""
    for action, following in zip(viewer["actions"], viewer["actions"][1:]):
        if "position_s" in action:
            position_s = action["position_s"] = round(action["position_s"] * WINDOW_S / LAST_TARGET_S, 1)
        position_s = max(0, position_s + action.get("offset_s", 0)) + following["at_s"] - action["at_s"]
        rendition = action.get("rendition", rendition)
        ranges.append({"rendition": rendition, "from_s": 0, "to_s": round(position_s) + PRESAVED_MARGIN_S})
    return ranges


def make_steps(
    rng: random.Random,
    host_count: int,
    viewers_per_host: list[int],
    seek_times_s: list[int] | None = None,
    **hosts: int,
) -> Json:
    """Each step lasts STEP_S, and its additional viewers arrive in its first ARRIVAL_S."""
    sessions = draw_sessions([count * host_count for count in viewers_per_host])
    all_ranks = range(1, round(host_count * target.FILMS_PER_HOST) + 1)
    ranks = rng.choices(all_ranks, [rank**-target.ZIPF_EXPONENT for rank in all_ranks], k=len(sessions))
    first_unsaved_rank = sorted(ranks)[int(len(ranks) * (1 - target.UNSAVED_TRANSCODE_FRACTION))]
    bit_rates = target.assign_bit_rates(sorted(ranks)) | {0: target.PREMIERE_MBIT_S}
    films = {rank: target.make_kept_film(rng, rank, bit_rates[rank]) for rank in sorted(bit_rates)}
    ranks = [0 if rng.random() < target.PREMIERE_VIEWER_FRACTION else rank for rank in ranks]
    viewers = [make_session_viewer(rng, films[rank], session) for rank, session in zip(ranks, sessions)]
    workload = make_workload(len(viewers_per_host) * STEP_S, host_count, list(films.values()), viewers)
    use_shipped_player_policies(add_seek_tolerance(workload))
    for index, (rank, viewer) in enumerate(zip(ranks, workload["viewers"])):
        viewer["player"] = "stock" if index % 2 else "playhead"
        add_simultaneous_seeks(rng, viewer, seek_times_s or [])
        if viewer["actions"][0]["rendition"] == "source" or rank == 0:
            confine_viewer(viewer)
        elif rank < first_unsaved_rank:
            films[rank]["presaved"] = merge_ranges(films[rank]["presaved"] + confine_viewer(viewer))
    workload["hosts"] |= target.HOST_FIELDS | {"site_count": min(3, host_count)} | hosts
    return workload


def make_cpu_steps(rng: random.Random, host_count: int) -> Json:
    """From the second step on, every host runs for 50, 25 and 10% of the time, and then for all of it again."""
    faults = [
        make_action(step * STEP_S, "slow_host", host=host, cause="cpu", run_fraction=fraction, for_s=STEP_S - 0.2)
        for step, fraction in enumerate([0.5, 0.25, 0.1], start=1)
        for host in range(host_count)
    ]
    return make_steps(rng, host_count, [20] * 5) | {"faults": faults}


def make_site_loss(rng: random.Random, host_count: int) -> Json:
    """A site is silent during the second and third steps."""
    fault = make_action(STEP_S, "stop_site", site=rng.randrange(3), for_s=2 * STEP_S)
    return make_steps(rng, host_count, [20] * 4) | {"faults": [fault]}


GENERATORS: dict[str, Callable[[random.Random, int], Json]] = {
    "load-steady": partial(make_steps, viewers_per_host=[20] * 5),
    "load-ramp": partial(make_steps, viewers_per_host=[20, 30, 45, 60, 90, 120, 20]),
    "load-capped-links": partial(make_steps, viewers_per_host=[10, 15, 20, 30, 40, 10], link_mbit_s=300),
    "load-distant-sites": partial(make_steps, viewers_per_host=[20, 20, 30, 45, 20], site_rtt_ms=110),
    "load-seeks": partial(make_steps, viewers_per_host=[20] * 4, seek_times_s=[45, 90, 135]),
    "load-cpu": make_cpu_steps,
    "load-site-loss": make_site_loss,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hosts", type=int, default=6)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, generate in GENERATORS.items():
        workload = {"name": name, "seed": arguments.seed, **generate(random.Random(arguments.seed), arguments.hosts)}
        (arguments.output_directory / f"{name}.json").write_text(json.dumps(workload) + "\n")


if __name__ == "__main__":
    main()

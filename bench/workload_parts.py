"""The films, viewers and actions of which the standard workloads are made."""

import random
from collections.abc import Callable, Iterator
from operator import itemgetter
from typing import Any

Json = dict[str, Any]

KIB = 1024
MIB = 1024 * KIB
FILM_DURATION_S = 7200
LAST_TARGET_S = 6600
CHAPTERS_S = list(range(0, LAST_TARGET_S + 1, 600))
RENDITIONS = ["1080p", "720p", "480p", "360p"]
RENDITION_WEIGHTS = [0.45, 0.35, 0.15, 0.05]
SEEK_BAR_TOLERANCE_S = 15


def make_film(
    rng: random.Random, index: int, peer_count: int, throughput_ratio: float, piece_bytes: int, version: str = "v1"
) -> Json:
    return {
        "id": f"film-{index}",
        "seed": rng.getrandbits(31),
        "chapters_s": CHAPTERS_S,
        "torrent": {"version": version, "piece_bytes": piece_bytes},
        "swarm": {"peer_count": peer_count, "throughput_ratio": throughput_ratio},
    }


def make_action(at_s: float, action_type: str, **fields: Any) -> Json:
    return {"at_s": round(at_s, 3), "type": action_type, **fields}


def make_viewer(film: Json, actions: list[Json]) -> Json:
    return {"film": film["id"], "actions": sorted(actions, key=itemgetter("at_s"))}


def make_workload(duration_s: int, host_count: int, films: list[Json], viewers: list[Json]) -> Json:
    return {
        "duration_s": duration_s,
        "hosts": {"count": host_count},
        "films": films,
        "viewers": [{"id": f"viewer-{index}", **viewer} for index, viewer in enumerate(viewers)],
    }


def draw_times(start_s: float, end_s: float, draw_gap_s: Callable[[], float]) -> Iterator[float]:
    at_s = start_s + draw_gap_s()
    while at_s < end_s:
        yield at_s
        at_s += draw_gap_s()


def draw_position(rng: random.Random) -> float:
    return round(rng.uniform(0, LAST_TARGET_S), 1)


def draw_rendition(rng: random.Random, excluded: str = "") -> str:
    weights = [weight * (name != excluded) for name, weight in zip(RENDITIONS, RENDITION_WEIGHTS)]
    return rng.choices(RENDITIONS, weights)[0]


def add_seek_tolerance(workload: Json) -> Json:
    """Make every open and seek approximate, as on a seek bar. A seek to a chapter stays exact."""
    for viewer in workload["viewers"]:
        for action in viewer["actions"]:
            if action["type"] in ("open", "seek") and action["position_s"] not in CHAPTERS_S:
                action["tolerance_s"] = SEEK_BAR_TOLERANCE_S
    return workload


def make_evening_viewer(rng: random.Random, film: Json, duration_s: int) -> tuple[Json, list[Json]]:
    """Return a viewer with an action per minute on average, and the segment ranges that it can reach."""
    rendition, position_s, previous_s = draw_rendition(rng), draw_position(rng), rng.uniform(0, 40)
    actions = [make_action(previous_s, "open", position_s=position_s, rendition=rendition)]
    visits = []
    for at_s in draw_times(previous_s, duration_s - 15, lambda: 6 + rng.expovariate(1 / 54)):
        visits.append((rendition, position_s, position_s + at_s - previous_s))
        position_s, previous_s = visits[-1][2], at_s
        kind = rng.choices(["skip", "chapter", "seek", "switch", "pause"], [35, 15, 25, 15, 10])[0]
        if kind == "skip":
            offset_s = rng.choice([-30, -10, 10, 10, 30, 60])
            position_s = max(0, position_s + offset_s)
            actions.append(make_action(at_s, "skip", offset_s=offset_s))
        elif kind == "switch":
            rendition = draw_rendition(rng, excluded=rendition)
            actions.append(make_action(at_s, "switch", rendition=rendition))
        elif kind == "pause":
            actions += [make_action(at_s, "pause"), make_action(at_s + 5, "resume")]
        else:
            position_s = rng.choice(CHAPTERS_S) if kind == "chapter" else draw_position(rng)
            actions += [make_action(at_s, "seek", position_s=position_s), make_action(at_s + 1, "stale_request")]
    visits.append((rendition, position_s, position_s + duration_s - previous_s))
    ranges = [
        {"rendition": name, "from_s": max(0, int(from_s) - 40), "to_s": min(FILM_DURATION_S, int(to_s) + 180)}
        for name, from_s, to_s in visits
    ]
    return make_viewer(film, actions), ranges


def merge_ranges(ranges: list[Json]) -> list[Json]:
    merged: list[Json] = []
    for item in sorted(ranges, key=lambda item: (item["rendition"], item["from_s"])):
        if merged and merged[-1]["rendition"] == item["rendition"] and item["from_s"] <= merged[-1]["to_s"]:
            merged[-1]["to_s"] = max(merged[-1]["to_s"], item["to_s"])
        else:
            merged.append(item)
    return merged


def use_shipped_player_policies(workload: Json) -> Json:
    """Make skips approximate, and let the viewers fall back to lower renditions."""
    for viewer in workload["viewers"]:
        viewer["accepts_lower_rendition"] = True
        for action in viewer["actions"]:
            if action["type"] == "skip":
                action["tolerance_s"] = abs(action["offset_s"]) / 2
    return workload

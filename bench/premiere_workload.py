"""The workload evening-premiere: the design target of 60,000 viewers on 3,000 hosts, in proportion to any fleet."""

import random
from collections import Counter
from itertools import accumulate

from workload_parts import (
    FILM_DURATION_S,
    MIB,
    Json,
    add_seek_tolerance,
    draw_rendition,
    draw_times,
    make_action,
    make_evening_viewer,
    make_film,
    make_viewer,
    make_workload,
    merge_ranges,
    use_shipped_player_policies,
)

DURATION_S = 270
VIEWERS_PER_HOST = 20
FILMS_PER_HOST = 20_000 / 3_000
ZIPF_EXPONENT = 0.8
PREMIERE_VIEWER_FRACTION = 0.25
# This fraction of the premiere's viewers arrives within RUSH_PERIOD_S, and the others before it.
RUSH_FRACTION = 0.6
RUSH_PERIOD_S = (60, 120)
PREMIERE_MBIT_S = 8
# The shares of the viewing of the other films, by the film's bit rate in Mbit/s.
BIT_RATE_SHARES = {3.3: 0.55, 8: 0.33, 20: 0.10, 60: 0.02}
MIN_HDR_MBIT_S = 20
SOURCE_VIEWER_FRACTION = 0.7
UNSAVED_TRANSCODE_FRACTION = 0.15
HOST_FIELDS = {"cores": 4, "link_mbit_s": 1000, "store_quota_bytes": 10**12, "site_rtt_ms": 20}


def make_kept_film(rng: random.Random, index: int, mbit_s: float) -> Json:
    film = make_film(rng, index, rng.randint(50, 300), rng.randint(6, 16), rng.choice([1, 2, 2, 4]) * MIB)
    if mbit_s >= MIN_HDR_MBIT_S:
        film |= {"codec": "hevc", "height": 2160, "is_hdr": True}
    return film | {
        "size_bytes": round(mbit_s * 1e6 / 8 * FILM_DURATION_S),
        "keyframe_interval_s": [1, 10],
        "has_source_rendition": True,
        "is_kept": True,
        "presaved": [],
    }


def assign_bit_rates(ranks: list[int]) -> dict[int, float]:
    """Give each film, from the most watched on, the bit rate that has the least of its share of the viewers so far.

    So the unpopular films, whose transcodes are unsaved, have the same shares as the others.
    """
    viewer_counts = dict.fromkeys(BIT_RATE_SHARES, 0)
    bit_rates: dict[int, float] = {}
    for rank, count in Counter(ranks).items():
        bit_rates[rank] = min(
            BIT_RATE_SHARES, key=lambda rate: (viewer_counts[rate] + count / 2) / BIT_RATE_SHARES[rate]
        )
        viewer_counts[bit_rates[rank]] += count
    return bit_rates


def play_source(viewer: Json) -> Json:
    actions = [action for action in viewer["actions"] if action["type"] != "switch"]
    actions[0]["rendition"] = "source"
    return viewer | {"actions": actions}


def make_premiere_viewer(rng: random.Random, film: Json, open_s: float) -> Json:
    """Return a viewer that watches from the start, and skips or pauses about every two minutes."""
    actions = [make_action(open_s, "open", position_s=0, rendition=draw_rendition(rng))]
    for at_s in draw_times(open_s, DURATION_S - 15, lambda: 6 + rng.expovariate(1 / 114)):
        if rng.random() < 0.75:
            actions.append(make_action(at_s, "skip", offset_s=rng.choice([-30, -10, 10, 10, 30, 60])))
        else:
            actions += [make_action(at_s, "pause"), make_action(at_s + 5, "resume")]
    viewer = make_viewer(film, actions)
    return play_source(viewer) if rng.random() < SOURCE_VIEWER_FRACTION else viewer


def make_library_viewers(rng: random.Random, film_count: int, viewer_count: int) -> tuple[list[Json], list[Json]]:
    """Return the films and their viewers. The transcodes of the least popular films are unsaved."""
    weights = list(accumulate(rank**-ZIPF_EXPONENT for rank in range(1, film_count + 1)))
    ranks = sorted(rng.choices(range(1, film_count + 1), cum_weights=weights, k=viewer_count))
    first_unsaved_rank = ranks[int(viewer_count * (1 - UNSAVED_TRANSCODE_FRACTION))]
    bit_rates = assign_bit_rates(sorted(set(range(1, film_count + 1)) - set(ranks))) | assign_bit_rates(ranks)
    films = {rank: make_kept_film(rng, rank, bit_rates[rank]) for rank in sorted(bit_rates)}
    viewers = []
    for rank in ranks:
        viewer, ranges = make_evening_viewer(rng, films[rank], DURATION_S)
        if rng.random() < SOURCE_VIEWER_FRACTION:
            viewer = play_source(viewer)
        elif rank < first_unsaved_rank:
            films[rank]["presaved"] = merge_ranges(films[rank]["presaved"] + ranges)
        viewers.append(viewer)
    return list(films.values()), viewers


def make_evening_premiere(rng: random.Random, host_count: int) -> Json:
    """A quarter of the viewers watch one kept, unencoded film, and every second viewer has a stock player."""
    viewer_count = host_count * VIEWERS_PER_HOST
    premiere_count = round(viewer_count * PREMIERE_VIEWER_FRACTION)
    films, viewers = make_library_viewers(rng, round(host_count * FILMS_PER_HOST), viewer_count - premiere_count)
    premiere = make_kept_film(rng, 0, PREMIERE_MBIT_S)
    for index in range(premiere_count):
        period_s = RUSH_PERIOD_S if index < premiere_count * RUSH_FRACTION else (0, RUSH_PERIOD_S[0])
        viewers.append(make_premiere_viewer(rng, premiere, rng.uniform(*period_s)))
    for viewer in viewers[1::2]:
        viewer["player"] = "stock"
    workload = make_workload(DURATION_S, host_count, [premiere, *films], viewers)
    workload["hosts"] |= HOST_FIELDS | {"site_count": min(3, host_count)}
    return use_shipped_player_policies(add_seek_tolerance(workload))

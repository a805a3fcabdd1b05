#!/usr/bin/env python3
"""Write the standard workloads, in the format of docs/workloads.md, as NAME.json files."""

import argparse
import json
import random
from collections.abc import Callable, Iterator
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import Any

from premiere_workload import make_evening_premiere
from workload_parts import (
    CHAPTERS_S,
    KIB,
    MIB,
    RENDITIONS,
    Json,
    add_seek_tolerance,
    draw_position,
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

VIEWERS_PER_HOST = 15
UNSAVED_VIEWER_FRACTION = 0.13
SMALL_UNIT_TORRENTS = [(256 * KIB, "v1"), (256 * KIB, "v1"), (2 * MIB, "v2"), (4 * MIB, "hybrid")]
SLOW_HOST_FRACTION = 0.02
H264_FILM_FRACTION = 0.7
REAL_CLIENT_MIX = {"bursty_fraction": 0.75, "delayed_fraction": 0.2, "tracker_min_interval_s": 300}
PEER_VARIANT_MIX = {"skipping_fraction": 0.1, "whole_block_fraction": 0.1, "super_seeding_fraction": 0.1}


def make_seeking_viewer(rng: random.Random, film: Json, end_s: float, gap_range_s: tuple[float, float]) -> Json:
    """Return a viewer that seeks to uniform positions; one action in seven is a switch."""
    rendition = draw_rendition(rng)
    actions = [make_action(rng.uniform(0, 5), "open", position_s=draw_position(rng), rendition=rendition)]
    for at_s in draw_times(5, end_s, lambda: rng.uniform(*gap_range_s)):
        if rng.random() < 1 / 7:
            rendition = draw_rendition(rng, excluded=rendition)
            actions.append(make_action(at_s, "switch", rendition=rendition))
        else:
            actions.append(make_action(at_s, "seek", position_s=draw_position(rng)))
    return make_viewer(film, actions)


def make_seek_2x(rng: random.Random, torrents: list[tuple[int, str]]) -> Json:
    """One viewer per film, with swarms at exactly twice the bitrate; torrents lists (piece_bytes, version)."""
    peer_counts = [50, 300, 50, 300, 120, 200, 200, 120]
    films = [
        make_film(rng, index, peer_count, 2, *torrents[index % len(torrents)])
        for index, peer_count in enumerate(peer_counts)
    ]
    return make_workload(240, 6, films, [make_seeking_viewer(rng, film, 230, (10, 18)) for film in films])


def make_seek_typical(rng: random.Random) -> Json:
    """Large v1 pieces, long keyframe intervals and delayed peers: judged by the excess over the floor."""
    films = []
    for index, (ratio, piece_mib) in enumerate([(2, 1), (2, 2), (4, 2), (4, 4), (8, 2), (8, 4), (16, 2), (16, 4)]):
        film = make_film(rng, index, rng.randint(50, 300), ratio, piece_mib * MIB)
        film["container"] = ["mkv", "mp4", "mkv", "mp4-tail"][index % 4]
        film["keyframe_interval_s"] = [[2, 5], [1, 10], [1, 10]][index % 3]
        film["swarm"] |= {"delayed_fraction": 0.3, "stalling_fraction": 0.05}
        films.append(film)
    return make_workload(300, 6, films, [make_seeking_viewer(rng, film, 280, (20, 30)) for film in films])


def make_seek_real_peers(rng: random.Random, swarm_fields: Json) -> Json:
    """The films and viewers of seek-2x, with other peers."""
    workload = make_seek_2x(rng, SMALL_UNIT_TORRENTS)
    for film in workload["films"]:
        film["swarm"] |= swarm_fields
    return workload


def make_seek_release(rng: random.Random, has_tolerance: bool, swarm_fields: Json) -> Json:
    """Films as they are released, with large pieces and long keyframe intervals, on swarms at twice the bitrate."""
    workload = make_seek_2x(rng, [(MIB, "v1"), (2 * MIB, "v1"), (2 * MIB, "v1"), (4 * MIB, "hybrid")])
    for film in workload["films"]:
        film["keyframe_interval_s"] = [1, 10]
        film["swarm"] |= swarm_fields
    return add_seek_tolerance(workload) if has_tolerance else workload


def make_dithering(rng: random.Random, has_noise: bool, renditions: list[str]) -> Json:
    """Two viewers per position and no action from 30 s to 150 s; the first pair leaves saved media at 80 s."""
    films = [make_film(rng, index, 80, 10, 512 * KIB) for index in range(2)]
    films[0]["presaved"] = [{"rendition": renditions[0], "from_s": 0, "to_s": 80}]
    viewers = []
    for index in range(2 * len(renditions)):
        pair_index = index // 2
        rendition = renditions[pair_index]
        actions = [make_action(3 * index, "open", position_s=900 * pair_index, rendition=rendition)]
        if pair_index == 1:
            actions.append(make_action(150, "seek", position_s=6300))
        if has_noise:
            unplayed = [name for name in RENDITIONS if name != rendition]
            for at_s in range(40, 140, 2):
                actions.append(make_action(at_s + index / 10, "stray_request", position_s=5000 + at_s))
            for at_s in range(45, 140, 10):
                actions.append(make_action(at_s, "replay_statement"))
                actions.append(make_action(at_s + 2, "probe", renditions=unplayed, depth="segment"))
        viewers.append(make_viewer(films[pair_index % 2], actions))
    return make_workload(165, 1, films, viewers)


def make_stray_probes(rng: random.Random) -> Json:
    """A host with room for one encoder; every viewer plays 720p and probes the other renditions."""
    film = make_film(rng, 0, 60, 6, 512 * KIB)
    viewers = []
    for index in range(5):
        actions = [make_action(index, "open", position_s=0, rendition="720p")]
        for at_s, depth in [(0.01, "playlist"), (0.02, "init"), (8, "segment"), (26, "segment")]:
            actions.append(make_action(index + at_s, "probe", renditions=["1080p", "480p", "360p"], depth=depth))
        actions += [make_action(20 + index / 10, "seek", position_s=1800), make_action(25, "stale_request")]
        viewers.append(make_viewer(film, actions))
    workload = make_workload(40, 1, [film], viewers)
    workload["hosts"]["encoder_budget"] = 1
    return workload


def make_busy_host(rng: random.Random) -> Json:
    """20 viewers on one host, in four groups on two films; each group seeks together."""
    films = [make_film(rng, index, count, 10, 512 * KIB) for index, count in enumerate([200, 60])]
    viewers = []
    for film_index, rendition, group_size in [(0, "720p", 9), (0, "720p", 5), (0, "480p", 4), (1, "480p", 2)]:
        open_s = rng.uniform(0, 10)
        seeks = [(at_s, draw_position(rng)) for at_s in draw_times(open_s, 170, lambda: rng.uniform(20, 40))]
        for _ in range(group_size):
            actions = [make_action(open_s + rng.random(), "open", position_s=0, rendition=rendition)]
            actions += [make_action(at_s + rng.random(), "seek", position_s=target_s) for at_s, target_s in seeks]
            viewers.append(make_viewer(films[film_index], actions))
    return make_workload(180, 1, films, viewers)


def make_scattered_host(rng: random.Random) -> Json:
    """Eight viewers seek and switch independently on one unsaved film: more runs than one host has encoders."""
    film = make_film(rng, 0, 200, 20, 512 * KIB)
    viewers = []
    for index in range(8):
        renditions = cycle(["720p", "480p"] if index == 0 else rng.sample(["480p", "360p"], 2))
        actions = [make_action(4 * index, "open", position_s=draw_position(rng), rendition=next(renditions))]
        for at_s in draw_times(4 * index, 225, lambda: 6 + rng.expovariate(1 / 40)):
            if rng.random() < 0.3:
                actions.append(make_action(at_s, "switch", rendition=next(renditions)))
            else:
                actions.append(make_action(at_s, "seek", position_s=draw_position(rng)))
        viewers.append(make_viewer(film, actions))
    return make_workload(240, 1, [film], viewers)


def make_seek_storm(rng: random.Random, host_count: int, viewer_count: int) -> Json:
    """Every viewer watches one unsaved film; three times, all jump to a new chapter within a second."""
    film = make_film(rng, 0, 150, 2, 256 * KIB)
    targets_s = rng.sample(CHAPTERS_S[1:], 3)
    film["chapters_s"] = []  # Unlisted in the container, so that chapter prefetch cannot warm the targets.
    viewers = []
    for _ in range(viewer_count):
        actions = [make_action(rng.uniform(0, 10), "open", position_s=0, rendition=draw_rendition(rng))]
        for at_s, target_s in zip([40, 70, 100], targets_s):
            actions.append(make_action(at_s + rng.random(), "seek", position_s=target_s))
        viewers.append(make_viewer(film, actions))
    return make_workload(125, host_count, [film], viewers)


def make_evening_peak(rng: random.Random, host_count: int) -> Json:
    """Zipf popularity. The least popular films are unsaved; the others are saved wherever their viewers can reach."""
    duration_s = 240
    film_count = host_count * 10 // 3
    viewer_count = host_count * VIEWERS_PER_HOST
    ranks = sorted(rng.choices(range(film_count), [1 / (rank + 1) for rank in range(film_count)], k=viewer_count))
    first_unsaved_rank = ranks[int(viewer_count * (1 - UNSAVED_VIEWER_FRACTION))]
    films: dict[int, Json] = {}
    viewers = []
    for rank in ranks:
        if rank not in films:
            films[rank] = make_film(rng, rank, rng.randint(50, 300), rng.randint(8, 24), rng.choice([1, 2]) * MIB)
            films[rank] |= {"keyframe_interval_s": rng.choice([[2, 2], [2, 5]]), "presaved": []}
        viewer, ranges = make_evening_viewer(rng, films[rank], duration_s)
        viewers.append(viewer)
        if rank < first_unsaved_rank:
            films[rank]["presaved"] = merge_ranges(films[rank]["presaved"] + ranges)
    return make_workload(duration_s, host_count, list(films.values()), viewers)


def make_evening_cold(rng: random.Random, host_count: int) -> Json:
    """The evening peak with nothing saved: a deliberate overload, until 85% of the viewers close at 160 s."""
    workload = make_evening_peak(rng, host_count)
    for film in workload["films"]:
        film["presaved"] = []
    for viewer in rng.sample(workload["viewers"], int(0.85 * len(workload["viewers"]))):
        viewer["actions"] = [action for action in viewer["actions"] if action["at_s"] < 160]
        viewer["actions"].append(make_action(160, "close"))
    return workload


def use_source_rendition(rng: random.Random, workload: Json) -> Json:
    """Give most films a source rendition, which their viewers play in place of 1080p and 720p."""
    films = {film["id"]: film for film in workload["films"] if rng.random() < H264_FILM_FRACTION}
    items = [action for viewer in workload["viewers"] if viewer["film"] in films for action in viewer["actions"]]
    for film in films.values():
        film["has_source_rendition"] = True
        items += film["presaved"]
    for item in items:
        if item.get("rendition") in ("1080p", "720p"):
            item["rendition"] = "source"
    for film in films.values():
        film["presaved"] = merge_ranges(film["presaved"])
    for viewer in workload["viewers"]:
        viewer["actions"] = list(drop_redundant_switches(viewer["actions"]))
    return workload


def drop_redundant_switches(actions: list[Json]) -> Iterator[Json]:
    rendition = None
    for action in actions:
        if action["type"] != "switch" or action["rendition"] != rendition:
            yield action
        if action["type"] in ("open", "switch"):
            rendition = action["rendition"]


def make_evening_release(rng: random.Random, host_count: int) -> Json:
    """The evening peak with films as they are released, real clients' behaviour and slower swarms."""
    workload = make_evening_peak(rng, host_count)
    for film in workload["films"]:
        film["keyframe_interval_s"] = [1, 10]
        film["torrent"]["piece_bytes"] = rng.choice([1, 2, 2, 4]) * MIB
        film["swarm"] |= REAL_CLIENT_MIX | {"throughput_ratio": rng.randint(6, 16)}
    return add_seek_tolerance(use_source_rendition(rng, workload))


def make_evening_library(rng: random.Random, host_count: int, viewers_per_host: int = VIEWERS_PER_HOST) -> Json:
    """An ordinary evening: the library holds every film, and the players skip and fall back as the shipped one does."""
    workload = make_evening_release(rng, host_count * viewers_per_host // VIEWERS_PER_HOST)
    workload["hosts"]["count"] = host_count
    for film in workload["films"]:
        film["is_kept"] = True
    return use_shipped_player_policies(workload)


def add_host_loss(rng: random.Random, workload: Json) -> Json:
    """Let a tenth of the hosts die at once and never return."""
    host_count = workload["hosts"]["count"]
    hosts = rng.sample(range(host_count), max(1, host_count // 10))
    return workload | {"faults": [make_action(120, "kill_host", host=host) for host in hosts]}


def make_evening_release_loss(rng: random.Random, host_count: int) -> Json:
    """A loss of hosts in evening-release, where the fleet holds the source of the presaved segments."""
    return add_host_loss(rng, make_evening_release(rng, host_count)) | {"has_presaved_source": True}


def make_evening_faults(rng: random.Random, host_count: int) -> Json:
    """The evening peak with host, disk and swarm faults, and corrupt peers in one unsaved film's swarm."""
    workload = make_evening_peak(rng, host_count)
    unsaved_films = [film for film in workload["films"] if not film["presaved"]]
    unsaved_films[-1]["swarm"]["corrupt_fraction"] = 0.02
    draw_host = partial(rng.randrange, host_count)
    workload["faults"] = [
        make_action(45, "corrupt_segment", host=draw_host(), count=50),
        make_action(50, "corrupt_source", host="busiest", count=20),
        make_action(55, "kill_encoder", host="busiest"),
        make_action(70, "kill_host", host="busiest", restart_after_s=15),
        make_action(100, "pause_host", host="busiest", for_s=20),
        make_action(125, "swarm_exodus", film=unsaved_films[0]["id"], fraction=0.5),
        make_action(140, "partition", hosts=rng.sample(range(host_count), max(1, host_count // 6)), for_s=25),
        make_action(170, "stop_etcd", for_s=25),
        make_action(180, "kill_host", host=draw_host(), restart_after_s=5, disk="old"),
        make_action(205, "kill_host", host=draw_host(), restart_after_s=5, disk="empty"),
    ]
    return workload


def make_evening_overlapping_faults(rng: random.Random, host_count: int) -> Json:
    """The faults of evening-faults, twice, each time all within 40 s. No host is killed or paused twice at once."""
    workload = make_evening_faults(rng, host_count)
    faults = []
    for start_s in (50, 150):
        hosts = cycle(rng.sample(range(host_count), host_count))
        for fault in workload["faults"]:
            target = {"host": next(hosts)} if fault["type"] in ("kill_host", "pause_host") else {}
            faults.append(fault | target | {"at_s": round(start_s + rng.uniform(0, 40), 3)})
    return workload | {"faults": faults}


def make_sites(rng: random.Random, host_count: int, viewer_host_count: int | None = None) -> Json:
    """evening-library in three sites, with the viewers of viewer_host_count hosts."""
    workload = make_evening_library(rng, viewer_host_count or host_count)
    workload["hosts"] = {"count": host_count, "site_count": min(3, host_count), "site_rtt_ms": 20}
    return workload


def add_site_outage(rng: random.Random, workload: Json, at_s: float, loses_power: bool = False) -> Json:
    site = rng.randrange(workload["hosts"]["site_count"])
    return workload | {"faults": [make_action(at_s, "stop_site", site=site, for_s=90, loses_power=loses_power)]}


def make_sites_slow(rng: random.Random, host_count: int) -> Json:
    """From 60 s on, 2% of the hosts, and at least one, are slow for each cause."""
    hosts = rng.sample(range(host_count), min(host_count, 3 * max(1, round(host_count * SLOW_HOST_FRACTION))))
    causes = cycle(["cpu", "disk", "loss"])
    faults = [make_action(60, "slow_host", host=host, cause=next(causes)) for host in hosts]
    return make_sites(rng, host_count) | {"faults": faults}


def make_sites_restart(rng: random.Random, host_count: int) -> Json:
    return make_sites(rng, host_count) | {"faults": [make_action(40, "restart_hosts", interval_s=180 / host_count)]}


def make_sites_resize(rng: random.Random, host_count: int, fault_type: str, **fields: Any) -> Json:
    """The second half of the hosts starts or stops within 90 s. The viewers are those of the smaller fleet."""
    hosts = list(range(host_count, 2 * host_count))
    fault = make_action(50, fault_type, hosts=hosts, interval_s=90 / host_count, **fields)
    return make_sites(rng, 2 * host_count, host_count) | {"faults": [fault]}


def list_generators(host_count: int) -> dict[str, Callable[[random.Random], Json]]:
    within_budget, over_budget = ["720p", "720p", "480p"], ["480p", "480p", "360p", "480p", "360p"]
    half_count = (host_count + 1) // 2
    competition = {"throughput_ratio": 16, "seeder_fraction": 1, "upload_slots": 4, "leecher_count": 7}
    return {
        "stray-probes": make_stray_probes,
        "dithering": partial(make_dithering, has_noise=True, renditions=within_budget),
        "dithering-control": partial(make_dithering, has_noise=False, renditions=within_budget),
        "dithering-over-budget": partial(make_dithering, has_noise=True, renditions=over_budget),
        "busy-host": make_busy_host,
        "scattered-host": make_scattered_host,
        "seek-2x": partial(make_seek_2x, torrents=SMALL_UNIT_TORRENTS),
        "seek-2x-1mib": partial(make_seek_2x, torrents=[(MIB, "v1")]),
        "seek-typical": make_seek_typical,
        "seek-bursty": partial(make_seek_real_peers, swarm_fields=REAL_CLIENT_MIX),
        "seek-choked": partial(make_seek_real_peers, swarm_fields=REAL_CLIENT_MIX | competition),
        "seek-2x-variants": partial(make_seek_real_peers, swarm_fields=PEER_VARIANT_MIX),
        "seek-release": partial(make_seek_release, has_tolerance=True, swarm_fields={}),
        "seek-release-exact": partial(make_seek_release, has_tolerance=False, swarm_fields={}),
        "seek-release-bursty": partial(make_seek_release, has_tolerance=True, swarm_fields=REAL_CLIENT_MIX),
        "seek-storm": partial(make_seek_storm, host_count=14, viewer_count=200),
        "premiere": partial(make_seek_storm, host_count=host_count, viewer_count=host_count * VIEWERS_PER_HOST),
        "evening-peak": partial(make_evening_peak, host_count=host_count),
        "evening-cold": partial(make_evening_cold, host_count=host_count),
        "evening-cold-source": lambda rng: use_source_rendition(rng, make_evening_cold(rng, host_count)),
        "evening-release": partial(make_evening_release, host_count=host_count),
        "evening-library": partial(make_evening_library, host_count=host_count),
        "evening-dense": partial(make_evening_library, host_count=host_count, viewers_per_host=45),
        "evening-overload": partial(make_evening_library, host_count=host_count, viewers_per_host=90),
        "evening-loss": lambda rng: add_host_loss(rng, make_evening_library(rng, host_count)),
        "evening-release-loss": partial(make_evening_release_loss, host_count=host_count),
        "evening-faults": partial(make_evening_faults, host_count=host_count),
        "evening-faults-overlapping": partial(make_evening_overlapping_faults, host_count=host_count),
        "evening-premiere": partial(make_evening_premiere, host_count=host_count),
        "evening-premiere-outage": lambda rng: add_site_outage(rng, make_evening_premiere(rng, host_count), 100),
        "sites": partial(make_sites, host_count=host_count),
        "sites-outage": lambda rng: add_site_outage(rng, make_sites(rng, host_count), 60),
        "sites-power-loss": lambda rng: add_site_outage(rng, make_sites(rng, host_count), 60, loses_power=True),
        "sites-slow": partial(make_sites_slow, host_count=host_count),
        "sites-restart": partial(make_sites_restart, host_count=host_count),
        "sites-doubling": partial(make_sites_resize, host_count=half_count, fault_type="start_hosts"),
        "sites-halving": partial(make_sites_resize, host_count=half_count, fault_type="stop_hosts", retires=True),
        "sites-shutdown": partial(make_sites_resize, host_count=half_count, fault_type="stop_hosts"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hosts", type=int, default=6, help="host count of premiere, evening-* and sites-*")
    parser.add_argument("--stock", action="store_true", help="give every second viewer a stock player")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, generate in list_generators(arguments.hosts).items():
        workload = {"name": name, "seed": arguments.seed, **generate(random.Random(arguments.seed))}
        for viewer in workload["viewers"][1::2] if arguments.stock else []:
            viewer["player"] = "stock"
        (arguments.output_directory / f"{name}.json").write_text(json.dumps(workload) + "\n")


if __name__ == "__main__":
    main()

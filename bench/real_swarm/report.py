"""Pools the results of several seeds, and checks them."""

import hashlib
import math
import os
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from harness import run_command
from harness.process import Json, format_options

from .options import Options
from .peers import compute_host_share
from .source import Source

# The rounding of a position in JSON and in the playlist.
POSITION_ERROR_S = 0.001
# mpv is already playing when it is asked for its position. Keyframes are at most 10 s apart in the standard films.
MPV_TOLERANCES_S = {"exact": 0.25, "keyframes": 10.25}


def describe_samples(samples: Iterable[float]) -> Json:
    """Return the count and the nearest-rank percentiles. A p99 of fewer than 100 samples is their maximum."""
    values = sorted(samples)
    fractions = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1} if values else {}
    ranks = {name: math.ceil(fraction * len(values)) for name, fraction in fractions.items()}
    return {"count": len(values)} | {name: round(values[rank - 1], 2) for name, rank in ranks.items()}


def list_waits(results: list[Json], kind: str | None = None) -> list[Json]:
    return [wait for result in results for wait in result["waits"] if kind in (None, wait["kind"])]


def compute_limit_utilization(results: list[Json]) -> dict[str, float]:
    """Return, per client, the bytes sent to the host during seek waits over those that the limits allow."""
    sent_sizes: dict[str, float] = {}
    allowed_sizes: dict[str, float] = {}
    for result in results:
        for wait in list_waits([result], "seek"):
            for client in wait["sent_bytes"].keys() & result["limits_bytes_per_s"].keys():
                for key in (client, "all"):
                    sent_sizes[key] = sent_sizes.get(key, 0) + wait["sent_bytes"][client]
                    allowed_size = result["limits_bytes_per_s"][client] * wait["wait_s"]
                    allowed_sizes[key] = allowed_sizes.get(key, 0) + allowed_size
    return {key: round(sent_sizes[key] / allowed_sizes[key], 3) for key in sorted(sent_sizes)}


def summarize_results(options: Options, results: list[Json]) -> Json:
    seeks = list_waits(results, "seek")
    play_s = sum(wait["play_s"] for wait in seeks)
    reported_ratios = [wait["reported_throughput_ratio"] for wait in seeks]
    return {
        "seeds": [result["seed"] for result in results],
        "seek_s": describe_samples(wait["wait_s"] for wait in seeks),
        "floor_s": describe_samples(wait["floor_s"] for wait in seeks),
        "excess_s": describe_samples(wait["wait_s"] - wait["floor_s"] for wait in seeks),
        "over_4_s_count": sum(wait["wait_s"] > 4 for wait in seeks),
        "unserved_count": sum(not wait["is_served"] for wait in list_waits(results)),
        "stall_ratio": round(sum(wait["stall_s"] for wait in seeks) / play_s, 4) if play_s else None,
        "index_s": describe_samples(result["index_s"] for result in results),
        "idle_utilization": describe_samples(result["idle_utilization"] for result in results),
        "open_s": describe_samples(wait["wait_s"] for wait in list_waits(results, "open")),
        "rejoin_s": describe_samples(wait["wait_s"] for wait in list_waits(results, "rejoin")),
        "fair_throughput_ratio": round(options.throughput_ratio * compute_host_share(options), 2),
        "reported_throughput_ratio": describe_samples(ratio for ratio in reported_ratios if ratio is not None),
        "limit_utilization": compute_limit_utilization(results),
        "refusal_counts": sum((Counter(result["refusal_counts"]) for result in results), Counter()),
        "replaced_peer_count": sum(result["replaced_peer_count"] for result in results),
        "max_relay_lag_s": round(max(result.get("max_relay_lag_s", 0) for result in results), 3),
    }


def list_checked_segments(options: Options, results: list[Json]) -> set[tuple[str, int, str]]:
    first_indexes = {index for wait in list_waits(results) for index in wait["indexes"]}
    received = {(rendition, index, digest) for result in results for rendition, index, digest in result["received"]}
    return {segment for segment in received if not options.check_first_segments_only or segment[1] in first_indexes}


def find_violations(options: Options, source: Source, results: list[Json]) -> list[str]:
    """Return a message for each start outside the tolerance and each segment that differs from the reference."""

    def check_segment(segment: tuple[str, int, str]) -> str | None:
        rendition, index, digest = segment
        arguments = {"rendition": rendition, "index": index, "encoder": options.encoder, "simulated_cost": "skip"}
        playhead = options.playhead_directory / "playhead"
        reference = run_command(playhead, "reference", source.path, *format_options(arguments))
        is_equal = hashlib.sha256(reference).hexdigest() == digest
        return None if is_equal else f"segment {index} of {rendition} differs from the reference"

    tolerance_s = MPV_TOLERANCES_S[options.mpv] if options.mpv else options.tolerance_s + POSITION_ERROR_S
    violations = [
        f"a seek to {wait['target_s']} s started at {wait['position_s']} s"
        for wait in list_waits(results)
        if abs(wait["position_s"] - wait["target_s"]) > tolerance_s
    ]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return violations + list(filter(None, executor.map(check_segment, list_checked_segments(options, results))))

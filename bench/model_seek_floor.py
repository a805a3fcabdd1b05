#!/usr/bin/python3
"""Model the swarm throughput, as a multiple of the bitrate, at which 99% of seeks download their source in time.

A seek needs every verification unit from the preceding keyframe to the end of its segment. Nothing is fetched
beforehand, and latency, encoding and other viewers are left out, so each result is a lower bound.
"""

import argparse
import bisect
import math
import random
import statistics

KIB = 1024
FILM_DURATION_S = 7200
FILM_BYTES_PER_S = 3e9 / FILM_DURATION_S
BITRATE_SIGMA = 0.25
SEGMENT_DURATION_S = 2
FILM_COUNT = 30
UNIT_SIZES_KIB = [16, 256, 512, 1024, 2048, 4096, 8192, 16384]
KEYFRAME_INTERVALS_S = [(2, 2), (2, 5), (1, 10), (10, 10)]


def generate_source_ranges(rng: random.Random, keyframe_interval_s: tuple[int, int]) -> list[tuple[float, float]]:
    """Return the begin and end byte offsets that each segment of one random film depends on."""
    times_s, offsets, byte_rates = [0.0], [0.0], []
    while times_s[-1] < FILM_DURATION_S:
        interval_s = rng.uniform(*keyframe_interval_s)
        byte_rates.append(FILM_BYTES_PER_S * rng.lognormvariate(-(BITRATE_SIGMA**2) / 2, BITRATE_SIGMA))
        times_s.append(times_s[-1] + interval_s)
        offsets.append(offsets[-1] + interval_s * byte_rates[-1])

    source_ranges = []
    for start_s in range(0, FILM_DURATION_S, SEGMENT_DURATION_S):
        end_s = start_s + SEGMENT_DURATION_S
        first_index = bisect.bisect_right(times_s, start_s) - 1
        last_index = bisect.bisect_left(times_s, end_s) - 1
        end_offset = offsets[last_index] + (end_s - times_s[last_index]) * byte_rates[last_index]
        source_ranges.append((offsets[first_index], end_offset))
    return source_ranges


def compute_p99_bytes(source_ranges: list[tuple[float, float]], unit_bytes: int) -> float:
    unit_counts = [math.ceil(end / unit_bytes) - math.floor(begin / unit_bytes) for begin, end in source_ranges]
    return statistics.quantiles(unit_counts, n=100)[-1] * unit_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--wait-s", type=float, default=4, help="time allowed for the download (default: %(default)s)")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.wait_s <= 0:
        parser.error(f"--wait-s must be positive, got {arguments.wait_s}")

    rng = random.Random(arguments.seed)
    columns = [
        [source_range for _ in range(FILM_COUNT) for source_range in generate_source_ranges(rng, interval_s)]
        for interval_s in KEYFRAME_INTERVALS_S
    ]
    headings = [f"{low} s" if low == high else f"{low} to {high} s" for low, high in KEYFRAME_INTERVALS_S]
    print(f"| Verification unit | {' | '.join(headings)} |")
    print("|---" * (len(columns) + 1) + "|")
    for unit_kib in UNIT_SIZES_KIB:
        ratios = [compute_p99_bytes(column, unit_kib * KIB) / FILM_BYTES_PER_S / arguments.wait_s for column in columns]
        label = f"{unit_kib} KiB" if unit_kib < KIB else f"{unit_kib // KIB} MiB"
        print(f"| {label} | {' | '.join(f'{ratio:.1f}x' for ratio in ratios)} |")


if __name__ == "__main__":
    main()

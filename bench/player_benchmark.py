"""Measures the player page in Chromium, with x264 and a film whose keyframes are 1 to 10 s apart.

Run it after `make build`: PYTHONPATH=tests/system /usr/bin/python3 bench/player_benchmark.py switches|seeks|pages
"""

import argparse
import random
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

from harness import Environment
from harness.browser import X264_CONFIG, format_release_video, list_keyframe_times, make_numbered_film, run_scenario

Samples = Iterator[tuple[str, float]]
DURATIONS_S = {"switches": 300, "seeks": 900, "pages": 20}
# The player buffers at most 60 s behind and 30 s ahead, and here it has played for only a few seconds.
SEEK_SPACING_S = 45


def run_on_new_host(film_path: Path, scenario: str, **parameters: Any) -> Any:
    """A new host has no saved segments, and its swarm has twice the film's bitrate."""
    with closing(Environment(Path(tempfile.mkdtemp(dir=film_path.parent)))) as environment:
        swarm = environment.start_swarm(film_path, throughput_ratio=2)
        host = environment.start_host(X264_CONFIG)
        return run_scenario(scenario, host, host.add_film(swarm.torrent_path), **parameters)


def measure_switches(film_path: Path, _seed: int) -> Samples:
    """The longest time between two frames, by cause of the switch. A frame lasts 42 ms."""
    yield from run_on_new_host(film_path, "measurements.measureFrameGaps")


def measure_seeks(film_path: Path, seed: int) -> Samples:
    """The time from a click on the seek bar to a moving picture, beyond the wait for the segment."""
    generator = random.Random(seed)
    keyframe_times_s = list_keyframe_times(DURATIONS_S["seeks"])
    for quality in ("720p", "Original"):
        positions_s = range(SEEK_SPACING_S, DURATIONS_S["seeks"] - SEEK_SPACING_S, SEEK_SPACING_S)
        shares = [(position_s + generator.uniform(0, 10)) / DURATIONS_S["seeks"] for position_s in positions_s]
        generator.shuffle(shares)
        for seek in run_on_new_host(film_path, "measurements.measureSeeks", quality=quality, shares=shares):
            is_keyframe = any(abs(seek["position_s"] - time_s) < 0.01 for time_s in keyframe_times_s)
            yield f"{quality}, wait", seek["wait_ms"]
            yield f"{quality}, beyond the wait, {'at' if is_keyframe else 'between'} keyframes", seek[
                "total_ms"
            ] - seek["wait_ms"]
            yield f"{quality}, frames between the position and the first picture", seek["frame_error"]


def measure_pages(film_path: Path, _seed: int) -> Samples:
    """The time from an action to its result, with faked replies for 3,000 hosts and 10,000 films."""
    yield from run_on_new_host(film_path, "operator.browseLargeFleet").items()


def main() -> None:
    measurements = {"switches": measure_switches, "seeks": measure_seeks, "pages": measure_pages}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    measure, duration_s = measurements[arguments.measurement], DURATIONS_S[arguments.measurement]
    results = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        film_path = make_numbered_film(
            Path(directory, "film.mkv"), duration_s, "1280x720", format_release_video(duration_s)
        )
        for seed in range(arguments.rounds):
            for name, value in measure(film_path, seed):
                results[name].append(round(value))
    print(measure.__doc__, "Times are in ms.")
    for name, values in sorted(results.items()):
        print(f"{name}: median {statistics.median(values)}, maximum {max(values)}, samples {sorted(values)}")


if __name__ == "__main__":
    main()

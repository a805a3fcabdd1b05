"""Measures how long a quality switch freezes the picture in Chromium, with x264 and renditions that are not saved.

Run it after `make build`: PYTHONPATH=tests/system /usr/bin/python3 bench/player_benchmark.py
"""

import argparse
import statistics
import tempfile
from contextlib import closing
from pathlib import Path

from harness import Environment
from harness.browser import make_numbered_film, run_scenario


def measure_round(directory: Path, film_path: Path) -> list[tuple[str, int]]:
    """Return the cause and the frame gap of each switch. A new host has no saved segments."""
    directory.mkdir()
    with closing(Environment(directory)) as environment:
        swarm = environment.start_swarm(film_path, throughput_ratio=2)
        host = environment.start_host({"encoder.backend": "x264"})
        return list(run_scenario("measureFrameGaps", host, host.add_film(swarm.torrent_path)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5, help="a round has 3 manual switches and 2 bandwidth changes")
    round_count = parser.parse_args().rounds
    results: dict[str, list[int]] = {}
    with tempfile.TemporaryDirectory() as directory:
        film_path = make_numbered_film(Path(directory, "film.mkv"), duration_s=180, size="1280x720")
        for round_index in range(round_count):
            for cause, gap_ms in measure_round(Path(directory, str(round_index)), film_path):
                results.setdefault(cause, []).append(gap_ms)
    print("Longest time between two frames, by cause of the switch. A frame lasts 42 ms.")
    for cause, gaps_ms in results.items():
        print(f"{cause}: median {statistics.median(gaps_ms)} ms, maximum {max(gaps_ms)} ms, samples {gaps_ms}")


if __name__ == "__main__":
    main()

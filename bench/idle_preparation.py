"""Times the waits in 720p of a kept film that one viewer has watched before, with and without idle preparation.

    PYTHONPATH=bench:tests/system taskset -c 0-3 python3 bench/idle_preparation.py FILM [--no-preparation]

A FILM that does not exist is written first: 30 minutes of 1080p H.264. PLAYHEAD_BIN_DIR selects the build.
"""

import argparse
import json
import random
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import Any

from harness import Environment, run_command, wait_until
from real_swarm.report import describe_samples
from realtime_player import Player

FILM_DURATION_S = 1800
SEEK_COUNT = 100
TOLERANCE_S = 5
PLAYBACK_S = 0.3
TIMEOUT_S = 1800


def write_film(path: Path) -> None:
    clip = path.with_suffix(".clip.mkv")
    for arguments in (
        "-f lavfi -i testsrc2=s=1920x1080:r=24:d=32,noise=alls=8:allf=t -f lavfi -i anoisesrc=c=pink:a=0.3:d=32"
        f" -c:v libx264 -preset veryfast -b:v 3120k -g 96 -sc_threshold 0 -c:a flac -ac 2 {clip}",
        f"-stream_loop -1 -i {clip} -t {FILM_DURATION_S} -c copy {path}",
    ):
        run_command("ffmpeg", "-v", "error", *arguments.split())
    clip.unlink()


def measure_waits(environment: Environment, film: Path, is_prepared: bool) -> dict[str, Any]:
    swarm = environment.start_swarm(film, throughput_ratio=500, piece_bytes=2 << 20)
    config = {"encoder.backend": "x264", "source.bytes_per_second": 10**9, "encoder.scan_delay_s": 1}
    host = environment.start_host(config | {"owner.idle_delay_s": 2, "owner.prepare_when_idle": is_prepared})
    film_id = host.add_film(swarm.torrent_path)
    host.open_viewing(film_id, FILM_DURATION_S - 5, "720p").close()
    wait_until(lambda: host.list_events("film_scanned"), "the scan", TIMEOUT_S)
    swarm.kill()
    if is_prepared:
        wait_until(lambda: host.list_events("idle_task_finished", task="seek_points"), "the seek points", TIMEOUT_S)
    figures = {
        "preparation_cpu_s": round(sum(job["cpu_s"] for job in host.list_events("segment_encoded")), 1),
        "stored_bytes": sum(path.stat().st_size for path in host.list_segment_files()),
    }
    player, waits_ms = Player(host, film_id, "720p", TOLERANCE_S), []
    player.open_viewing(0)
    distance_s = (FILM_DURATION_S - 60) / SEEK_COUNT
    for step in random.sample(range(SEEK_COUNT), SEEK_COUNT):
        start_time = time.monotonic()
        index = player.find_segment(player.seek(30 + step * distance_s))
        if not player.fetch_segment(index, start_time + TIMEOUT_S):
            raise TimeoutError(f"segment {index} did not arrive within {TIMEOUT_S} s")
        waits_ms.append(1000 * (time.monotonic() - start_time))
        time.sleep(PLAYBACK_S)
    return figures | {"wait_ms": describe_samples(waits_ms)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("film", type=Path)
    parser.add_argument("--no-preparation", action="store_true")
    arguments = parser.parse_args()
    if not arguments.film.exists():
        write_film(arguments.film)
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        print(json.dumps(measure_waits(environment, arguments.film, not arguments.no_preparation)))


if __name__ == "__main__":
    main()

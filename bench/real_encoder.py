#!/usr/bin/python3
"""Measure seek waits and frozen time with the x264 back end at 720p. Run it under `taskset` with four cores.

one-viewer:     nothing is fetched; 50 peers upload at twice the bitrate; 5 s are watched after each seek.
twelve-viewers: the source is fetched and nothing is encoded; three groups of four, 8 s apart, seek every 30 s.

A wait ends when the video and the audio of the first segment have arrived. That segment is compared with the reference.
"""

import argparse
import hashlib
import json
import os
import random
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

from saved_film import harness

# The import above puts the harness on the path.
from realtime_player import Player, sleep_until

RENDITION = "720p"
WAIT_TIMEOUT_S = 60


def generate_film(directory: Path) -> Path:
    """Write 60 minutes of 1080p24 H.264 and AAC at 3.26 Mbit/s with keyframes every 2 s, by looping 32 s."""
    video, audio, film = directory / "video.mp4", directory / "audio.m4a", directory / "film.mkv"
    for arguments in (
        "-f lavfi -i testsrc2=s=1920x1080:r=24:d=32,noise=alls=8:allf=t"
        f" -c:v libx264 -preset veryfast -b:v 3120k -g 48 -sc_threshold 0 {video}",
        f"-f lavfi -i anoisesrc=c=pink:a=0.3:d=32 -ac 2 -use_editlist 0 {audio}",
        f"-stream_loop -1 -i {video} -stream_loop -1 -i {audio} -t 3600 -c copy {film}",
    ):
        harness.run_command("ffmpeg", "-v", "error", *arguments.split())
    return film


@dataclass
class Viewer:
    """Times the waits and the stalls of one player."""

    player: Player
    waits_s: list[float] = field(default_factory=list)
    stall_s: float = 0
    active_s: float = 0
    first_indexes: set[int] = field(default_factory=set)

    def seek_and_play(self, position_s: float, get_end_time: Callable[[], float]) -> None:
        """get_end_time is called when the first segment has arrived."""
        start_time = time.monotonic()
        (self.player.seek if self.waits_s else self.player.open_viewing)(position_s)
        index = self.player.find_segment(position_s)
        if not self.player.fetch_segment(index, start_time + WAIT_TIMEOUT_S):
            raise TimeoutError(f"segment {index} did not arrive within {WAIT_TIMEOUT_S} s")
        self.waits_s.append(time.monotonic() - start_time)
        self.first_indexes.add(index)
        self.stall_s += self.player.play_until(index, get_end_time())
        self.active_s += time.monotonic() - start_time


def run_one_viewer(host: harness.Host, film_id: str, targets: list[int]) -> list[Viewer]:
    viewer = Viewer(Player(host, film_id, RENDITION))
    for position_s in targets:
        viewer.seek_and_play(position_s, lambda: time.monotonic() + 5)
    return [viewer]


def run_twelve_viewers(host: harness.Host, film_id: str, targets: list[int]) -> list[Viewer]:
    start_time = time.monotonic()

    def run_viewer(group: int) -> Viewer:
        viewer = Viewer(Player(host, film_id, RENDITION))
        sleep_until(start_time + 8 * group)
        for count, position_s in enumerate(targets[group:12:3], 1):
            viewer.seek_and_play(position_s, lambda: start_time + 8 * group + 30 * count)
        return viewer

    with ThreadPoolExecutor(12) as pool:
        return list(pool.map(run_viewer, [0, 1, 2] * 4))


def fetch_whole_source(host: harness.Host, film_id: str, swarm: harness.Swarm, size: int) -> None:
    """Keep a viewing of another rendition open until the host's speculative prefetch has completed the film."""
    viewing = host.open_viewing(film_id)

    def is_fetched() -> bool:
        viewing.send_statement(state="paused")
        counters = swarm.get_counters()
        return bool(counters["sent_bytes"] - counters["wasted_bytes"] >= size)

    harness.wait_until(is_fetched, "the whole source", timeout_s=300)
    viewing.close()
    swarm.stop()


def summarize_viewers(viewers: list[Viewer], film: harness.Film) -> dict[str, float]:
    received = {
        segment for viewer in viewers for segment in viewer.player.received if segment[1] in viewer.first_indexes
    }
    waits_s = [wait_s for viewer in viewers for wait_s in viewer.waits_s[1:]]
    stall_s = sum(viewer.stall_s for viewer in viewers)
    frozen_s = stall_s + sum(sum(viewer.waits_s) for viewer in viewers)
    return {
        "open_max_s": max(viewer.waits_s[0] for viewer in viewers),
        "seek_count": len(waits_s),
        "seek_p50_s": statistics.median(waits_s),
        "seek_max_s": max(waits_s),
        "stall_s": stall_s,
        "frozen_ratio": frozen_s / sum(viewer.active_s for viewer in viewers),
        "wrong_segment_count": sum(
            digest != hashlib.sha256(film.compute_reference(rendition, index)).hexdigest()
            for rendition, index, digest in received
        ),
    }


def run_scenario(environment: harness.Environment, arguments: argparse.Namespace) -> dict[str, float]:
    path = arguments.film or generate_film(environment.directory)
    duration_s = arguments.duration_s
    is_cold = arguments.scenario == "one-viewer"
    swarm = environment.start_swarm(
        path,
        peers=50,
        throughput_ratio=2 if is_cold else 200,
        piece_bytes=256 << 10,
        rtt_ms=[20, 150] if is_cold else [1, 2],
        duration_s=duration_s,
        seed=arguments.seed,
    )
    host = environment.start_host({"encoder.backend": "x264"})
    start_time = time.monotonic()
    film_id = host.add_film(swarm.torrent_path)
    index_s = time.monotonic() - start_time

    # The targets are further apart than a viewer plays and the host encodes ahead.
    candidates = range(161, int(duration_s) - 159, 154)
    targets = random.Random(arguments.seed).sample(candidates, arguments.seek_count + 1 if is_cold else 12)
    if not is_cold:
        fetch_whole_source(host, film_id, swarm, os.path.getsize(path))
    viewers = (run_one_viewer if is_cold else run_twelve_viewers)(host, film_id, targets)
    host.kill()
    return {"index_s": index_s, **summarize_viewers(viewers, harness.Film(path, "x264"))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=["one-viewer", "twelve-viewers"])
    parser.add_argument("--film", type=Path, help="a film to use instead of the generated one")
    parser.add_argument("--duration-s", type=float, default=3600, help="the duration of --film")
    parser.add_argument("--seek-count", type=int, default=20, help="for one-viewer")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, closing(harness.Environment(Path(directory))) as environment:
        summary = run_scenario(environment, arguments)
    print(json.dumps({name: round(value, 3) for name, value in summary.items()}))
    raise SystemExit(summary["wrong_segment_count"] > 0)


if __name__ == "__main__":
    main()

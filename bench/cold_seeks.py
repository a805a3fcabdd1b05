#!/usr/bin/env python3
"""Time cold waits with the x264 back end, for several builds in alternation and for other servers' FFmpeg commands.

The film is kept, the host is otherwise idle, and no timed segment is saved. Hosts and FFmpeg run on the first four
cores of the affinity mask, and the client on the others, if there are any.

exact:       a seek to a uniformly random frame.
approximate: a seek to the seek point that is nearest to such a frame.
switch:      a switch from `source` that takes over at the start of such a frame's segment.
"""

import argparse
import bisect
import itertools
import json
import math
import os
import random
import re
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import asdict
from pathlib import Path
from typing import Any

from codec_films import CLIP_DURATION_S, FRAME_RATE, get_film
from cold_seek_viewer import PLAYED_SEGMENT_COUNT, Viewer
from ffmpeg_servers import BIT_RATES, SERVERS, Seek
from saved_film import harness

ACTIONS = ("exact", "approximate", "switch")
FILM_DURATION_S = 600
HOST_CORE_COUNT = 4
CORES = sorted(os.sched_getaffinity(0))
Sample = dict[str, Any]


@contextmanager
def use_host_cores() -> Iterator[None]:
    os.sched_setaffinity(0, CORES[:HOST_CORE_COUNT])
    yield
    os.sched_setaffinity(0, CORES[HOST_CORE_COUNT:] or CORES)


class Build:
    """One build's host, which has kept the film."""

    def __init__(self, environment: harness.Environment, bin_directory: Path, film: Path, name: str) -> None:
        self.program, self.film = bin_directory.resolve() / "playhead", film
        config = {"encoder.backend": "x264", "log_level": "info", "source.bytes_per_second": 10**9}
        self.host = harness.Host(environment.directory, name, config)
        self.host.command[0] = self.program
        with use_host_cores():
            environment.start_process(self.host)
        swarm = environment.start_swarm(film, throughput_ratio=2000, piece_bytes=1 << 20, rtt_ms=[1, 2])
        self.film_id = self.host.add_film(swarm.torrent_path)
        harness.wait_until(self.is_film_kept, f"film {self.film_id} to be kept", timeout_s=300)
        swarm.kill()

    def is_film_kept(self) -> bool:
        return bool(self.host.call_api("GET", f"/v1/films/{self.film_id}")["source"]["state"] == "kept")

    def list_saved_segments(self, index_pattern: str) -> list[Path]:
        patterns = (f"segments/*/*/{rendition}/{index_pattern}.seg" for rendition in ("*0p", "audio-0"))
        return [path for pattern in patterns for path in self.host.data_directory.glob(pattern)]

    def restart_without_segments(self, rendition: str) -> Viewer:
        self.host.stop()
        for path in self.list_saved_segments("[0-9]*"):
            path.unlink()
        with use_host_cores():
            self.host.start()
        return Viewer(self.host, self.film_id, rendition)

    def verify_segment(self, rendition: str, index: int, segment: bytes) -> None:
        options = ["--rendition", rendition, "--encoder", "x264", "--index", str(index)]
        if segment != harness.run_command(self.program, "reference", self.film, *options):
            raise RuntimeError(f"segment {index} of {rendition} differs from `{self.program} reference`")


def draw_seek(viewer: Viewer, action: str, generator: random.Random) -> tuple[int, Seek]:
    """Return the index of the first segment too."""
    keyframes = [viewer.first_frames[point] for point in viewer.seek_points]
    frame = generator.randrange(keyframes[5], keyframes[-6])
    if action == "approximate":
        frame = min(keyframes, key=lambda keyframe: abs(keyframe - frame))
    index = bisect.bisect_right(viewer.first_frames, frame) - 1
    frame = viewer.first_frames[index] if action == "switch" else frame
    next_interval = bisect.bisect_right(keyframes, frame)
    return index, Seek(viewer.rendition, frame, range(keyframes[next_interval - 1], keyframes[next_interval]))


def measure_psnr_db(output: bytes, film: Path, rendition: str) -> float:
    """Return the PSNR of the mean luma error of output, against the scaled start of film."""
    filters = f"[0]settb=1,setpts=N[a];[1:v]scale=-2:{rendition[:-1]},format=yuv420p,settb=1,setpts=N[b];"
    options = ["-lavfi", filters + "[a][b]psnr=shortest=1", *"-an -fps_mode passthrough -f null -".split()]
    result = subprocess.run(["ffmpeg", "-i", "-", "-i", film, *options], input=output, capture_output=True, check=True)
    return float(re.findall(rb"PSNR y:(\S+)", result.stderr)[-1])


def measure_rendition(arguments: argparse.Namespace, builds: dict[str, Build], rendition: str) -> Iterator[Sample]:
    viewers = {name: build.restart_without_segments(rendition) for name, build in builds.items()}
    first_build = next(iter(builds.values()))
    generator = random.Random(f"{arguments.seed} {first_build.film.name} {rendition}")
    for iteration, action in itertools.product(range(arguments.count), ACTIONS):
        index, seek = draw_seek(next(iter(viewers.values())), action, generator)
        for name, build in builds.items():
            if any(build.list_saved_segments(str(index + offset)) for offset in range(-1, PLAYED_SEGMENT_COUNT)):
                viewers[name] = build.restart_without_segments(rendition)
            wait, segment = viewers[name].measure_wait(index, seek.frame, action == "switch")
            if iteration % arguments.check_interval == 0:
                build.verify_segment(rendition, index, segment)
            yield {"subject": name, "action": action, **asdict(wait)}
        for server in arguments.server if iteration % arguments.check_interval == 0 else []:
            with use_host_cores():
                duration_s = SERVERS[server](first_build.film, seek)
            yield {"subject": server, "action": action, "last_byte_s": duration_s}
    for name, viewer in viewers.items():
        output = viewer.download_start(round(CLIP_DURATION_S * FRAME_RATE))
        psnr_db = measure_psnr_db(output, first_build.film, rendition)
        yield {"subject": name, "psnr_db": psnr_db, "kbit_s": len(output) * 8e-3 / CLIP_DURATION_S}


def format_summary(samples: list[Sample]) -> str:
    """Percentiles are by nearest rank, so the p99 of fewer than 100 samples is their maximum."""

    def list_values(key: str) -> list[float]:
        return sorted(sample[key] for sample in samples if key in sample)

    parts = [f"n={len(list_values('last_byte_s'))}"]
    for key in ("first_fragment_s", "playable_s", "buffered_s", "last_byte_s"):
        if values := list_values(key):
            p50_ms, p99_ms = (1000 * values[math.ceil(rank * len(values)) - 1] for rank in (0.5, 0.99))
            parts.append(f"{key.removesuffix('_s')} {p50_ms:.0f}/{p99_ms:.0f}")
    for key in ("stall_s", "buffered_stall_s"):
        if values := list_values(key):
            parts.append(f"{sum(value > 0 for value in values)} {key.removesuffix('_s')}s to {1000 * values[-1]:.0f}")
    for key in ("psnr_db", "kbit_s"):
        if values := list_values(key):
            parts.append(f"{key} {sum(values) / len(values):.2f}")
    return ", ".join(parts)


def print_report(samples: list[Sample], group_keys: list[str]) -> None:
    print("p50/p99 in milliseconds")
    for keys in ([*group_keys, "subject"], ["subject"]):
        groups: dict[str, list[Sample]] = {}
        for sample in samples:
            if all(key in sample for key in keys):
                groups.setdefault(" ".join(sample[key] for key in keys), []).append(sample)
        for name, group in sorted(groups.items()):
            print(f"{name}: {format_summary(group)}")


def measure_format(arguments: argparse.Namespace, format_name: str) -> Iterator[Sample]:
    film = get_film(arguments.film_directory.resolve(), format_name, arguments.footage, FILM_DURATION_S)
    with tempfile.TemporaryDirectory() as directory, closing(harness.Environment(Path(directory))) as environment:
        builds = {
            str(path): Build(environment, path, film, f"host-{index}") for index, path in enumerate(arguments.build)
        }
        for rendition in arguments.rendition:
            for sample in measure_rendition(arguments, builds, rendition):
                yield sample | {"format": format_name, "rendition": rendition}


def main() -> None:
    formats = ["h264-1080p", "hevc-1080p"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, nargs="+", default=[Path("build/bin")], help="directories of programs")
    parser.add_argument("--server", choices=list(SERVERS), nargs="*", default=list(SERVERS))
    parser.add_argument("--film-directory", type=Path, default=Path("build/films"), help="caches the generated films")
    parser.add_argument("--footage", type=Path, help="a video file to make the films from, instead of testsrc2")
    parser.add_argument("--format", choices=[*formats, "hdr-2160p"], nargs="+", default=formats)
    parser.add_argument("--rendition", choices=list(BIT_RATES), nargs="+", default=list(BIT_RATES))
    parser.add_argument("--count", type=int, default=25, help="waits of each action, format and rendition")
    parser.add_argument("--check-interval", type=int, default=5, help="verify bytes and run servers once in this many")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, help="write every sample to this file as JSON")
    parser.add_argument("--report", type=Path, nargs="+", help="only summarize these files of --output")
    parser.add_argument("--group-by", choices=["format", "rendition", "action"], nargs="+", default=["action"])
    arguments = parser.parse_args()
    if arguments.report:
        samples = [sample for path in arguments.report for sample in json.loads(path.read_text())]
    else:
        samples = [sample for format_name in arguments.format for sample in measure_format(arguments, format_name)]
    if arguments.output:
        arguments.output.write_text(json.dumps(samples))
    print_report(samples, arguments.group_by)


if __name__ == "__main__":
    main()

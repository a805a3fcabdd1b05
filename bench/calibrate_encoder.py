#!/usr/bin/env python3
"""Measure the CPU time of the x264 back end for each format of source, in the terms of src/encoder/cost_model.hpp.

Run it on four idle cores. Rates are in core-seconds per film second, and a start is in core-seconds.
"""

import argparse
import bisect
import json
import mmap
import statistics
import time
from dataclasses import dataclass
from pathlib import Path

import psutil
from codec_films import CLIP_DURATION_S, FORMATS, FRAME_RATE, get_film
from worker_benchmark import Worker

# A job of these takes less than the resolution of a process's CPU time.
SMALL_JOB_REPEAT_COUNT = 10


@dataclass(frozen=True)
class Usage:
    cpu_s: float
    wall_s: float


def measure_jobs(worker: Worker, rendition: str, indexes: list[int]) -> Usage:
    process = psutil.Process(worker.process.pid)
    initial_cpu_s, start_time = sum(process.cpu_times()[:2]), time.perf_counter()
    for index in indexes:
        worker.make_segment(index, [rendition])
    return Usage(sum(process.cpu_times()[:2]) - initial_cpu_s, time.perf_counter() - start_time)


def calibrate_format(program: str, film: mmap.mmap) -> str:
    indexer = Worker(program, "index", film)
    media_index = indexer.run_job({"source_size": len(film), "corrections": ""})["index"]
    indexer.stop()
    header = json.loads(media_index.partition(b"\n")[0])
    first_frames, seek_points = header["cuts"]["first_frames"], header["cuts"]["seek_points"]
    indexes = list(range(len(first_frames)))
    transcodes = [track["id"] for track in header["info"]["renditions"] if track["id"].endswith("0p")]
    worker = Worker(program, "encode", film, media_index)
    measure_jobs(worker, transcodes[-1], indexes[-1:])

    results, warm_usages = [], []
    for rendition in transcodes:
        warm_usages = [measure_jobs(worker, rendition, [index]) for index in indexes]
        cpu_s, wall_s = sum(usage.cpu_s for usage in warm_usages), sum(usage.wall_s for usage in warm_usages)
        results.append(f"{rendition} {cpu_s / CLIP_DURATION_S:.2f} on {cpu_s / wall_s:.1f} cores")
    for rendition in ("source", "audio-0"):
        usage = measure_jobs(worker, rendition, indexes * SMALL_JOB_REPEAT_COUNT)
        results.append(f"{rendition} {usage.cpu_s / CLIP_DURATION_S / SMALL_JOB_REPEAT_COUNT:.4f}")

    # In descending order, no segment continues the decoder of its predecessor.
    prerolls_s, extra_cpu_s, extra_wall_s = [], [], []
    for index in reversed(indexes):
        seek_point = seek_points[bisect.bisect_right(seek_points, index) - 1]
        if index != seek_point:
            usage = measure_jobs(worker, transcodes[-1], [index])
            prerolls_s.append((first_frames[index] - first_frames[seek_point]) / FRAME_RATE)
            extra_cpu_s.append(usage.cpu_s - warm_usages[index].cpu_s)
            extra_wall_s.append(usage.wall_s - warm_usages[index].wall_s)
    worker.stop()
    preroll_cost, start_s = statistics.linear_regression(prerolls_s, extra_cpu_s)
    core_count = sum(extra_cpu_s) / sum(extra_wall_s)
    return ", ".join([*results, f"pre-roll {preroll_cost:.3f} on {core_count:.1f} cores, start {start_s:.3f}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a playhead-worker program")
    parser.add_argument("--film-directory", type=Path, required=True, help="caches the generated films")
    parser.add_argument("--format", choices=list(FORMATS), nargs="+", default=list(FORMATS))
    parser.add_argument("--footage", type=Path, help="a video file to make the films from, instead of testsrc2")
    arguments = parser.parse_args()
    for format_name in arguments.format:
        with get_film(arguments.film_directory, format_name, arguments.footage).open("rb") as file:
            film = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        print(f"{format_name}: {calibrate_format(arguments.program, film)}", flush=True)


if __name__ == "__main__":
    main()

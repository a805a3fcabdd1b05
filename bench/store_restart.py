#!/usr/bin/python3
"""Measure how soon a host with a full store serves a saved segment after a crash."""

import argparse
import os
import time
from pathlib import Path

import psutil

from saved_film import RENDITION, start_host_with_saved_film

SEGMENTS_PER_FILM = 64


def fill_store(segment_directory: Path, segment_count: int) -> None:
    """Write one shard of each of many films, as in a large fleet. Start-up reads no content, so theirs is arbitrary."""
    for number in range(segment_count):
        film, index = divmod(number, SEGMENTS_PER_FILM)
        path = segment_directory / f"{film:040x}/profile/{RENDITION}/{index}.seg"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(bytes(100))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--segment-count", type=int, default=200_000, help="the size of the store")
    parser.add_argument("--repeats", type=int, default=3, help="the number of restarts")
    arguments = parser.parse_args()
    with start_host_with_saved_film(30, {}) as (_, host, film_id):
        fill_store(host.data_directory / "segments", arguments.segment_count)
        os.sync()
        for _ in range(arguments.repeats):
            host.kill()
            host.log_path.unlink()
            start_time = time.monotonic()
            host.start()
            host.open_viewing(film_id, rendition=RENDITION).fetch_segment(0)
            served_s = time.monotonic() - start_time
            loaded = host.wait_for_event("store_loaded")
            print(
                f"first segment after {served_s:.2f} s; {loaded['segment_count']} segments listed after"
                f" {loaded['duration_s']:.2f} s; RSS {psutil.Process(host.pid).memory_info().rss / 1e6:.0f} MB"
            )


if __name__ == "__main__":
    main()

"""Plays a transcode of 2160p HDR on hosts that have cores of their own, or times the preparation of its ladder.

    PYTHONPATH=bench:tests/system python3 bench/costly_film.py FILM --host-count 3

A FILM that does not exist is written first. PLAYHEAD_BIN_DIR selects the build. The hosts take consecutive cores of the
affinity mask. Some of the segments that arrive are compared with the reference.
With --prepare, choose a short --film-duration-s.
"""

import argparse
import hashlib
import json
import os
import random
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import Any

from harness import Cluster, Environment, Film, Host, get_binary, run_command, wait_until
from realtime_player import Player

CLIP_DURATION_S = 20
WAIT_TIMEOUT_S = 60
CHECKED_SEGMENT_COUNT = 3


def write_film(path: Path, duration_s: int, keyframe_interval_s: float) -> None:
    clip, audio = path.with_suffix(".clip.mkv"), path.with_suffix(".ac3")
    ffmpeg = ["ffmpeg", "-v", "error", "-f", "lavfi"]
    video_options = (
        "-i testsrc2=s=3840x2160:r=24,noise=c0s=12:c0f=t -c:v libx265 -preset ultrafast -b:v 40M -pix_fmt yuv420p10le"
        f" -g {round(24 * keyframe_interval_s)} -x265-params log-level=0"
        " -colorspace bt2020nc -vf setparams=color_primaries=bt2020:color_trc=smpte2084"
    )
    run_command(*ffmpeg, *video_options.split(), "-t", str(CLIP_DURATION_S), clip)
    run_command(*ffmpeg, *f"-i anoisesrc=r=48000:d={duration_s} -ac 6 -b:a 640k".split(), audio)
    clips = [f"+{clip}"] * (duration_s // CLIP_DURATION_S - 1)
    run_command("mkvmerge", "--quiet", "--output", path, clip, *clips, audio)
    clip.unlink()
    audio.unlink()


def start_fleet(environment: Environment, film: Path, arguments: argparse.Namespace) -> tuple[Cluster, str]:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < arguments.host_count * arguments.host_cores:
        raise ValueError(f"{len(cores)} cores are too few for {arguments.host_count} hosts of {arguments.host_cores}")
    swarm = environment.start_swarm(film, throughput_ratio=50, piece_bytes=2 << 20)
    config = {"encoder.backend": "x264", "source.bytes_per_second": 10**9, "encoder.scan_delay_s": 3600}
    cluster = environment.start_cluster(0, config)
    for index in range(arguments.host_count):
        host = Host(environment.directory, f"fleet-host-{index}", cluster.config)
        host_cores = cores[index * arguments.host_cores : (index + 1) * arguments.host_cores]
        host.command[:0] = ["taskset", "-c", ",".join(map(str, host_cores))]
        cluster.hosts.append(environment.start_process(host))
    cluster.wait_until_converged()
    film_id = cluster.add_film(swarm.torrent_path)
    wait_until(lambda: cluster.list_events("source_replicated"), "the film to be kept", timeout_s=600)
    swarm.kill()
    return cluster, film_id


def measure_cost(cluster: Cluster) -> dict[str, Any]:
    jobs = [event for event in cluster.list_events("segment_encoded") if event["rendition"].endswith("p")]
    return {
        "job_count": len(jobs),
        "cpu_s": round(sum(job["cpu_s"] for job in jobs), 1),
        "encoder_host_count": sum(bool(host.list_events("segment_begun", rendition="1080p")) for host in cluster.hosts),
    }


def play_film(cluster: Cluster, film_id: str, arguments: argparse.Namespace) -> dict[str, Any]:
    generator = random.Random(arguments.seed)
    player = Player(cluster.hosts[0], film_id, "1080p")
    start_time = time.monotonic()
    position_s = player.open_viewing(generator.uniform(0, arguments.film_duration_s - arguments.duration_s - 50))
    index = player.find_segment(position_s)
    if not player.fetch_segment(index, start_time + WAIT_TIMEOUT_S):
        raise TimeoutError(f"segment {index} did not arrive within {WAIT_TIMEOUT_S} s")
    wait_s = time.monotonic() - start_time
    stall_s = player.play_until(index, time.monotonic() + arguments.duration_s)
    player.close_viewing()
    videos = sorted(segment for segment in player.received if segment[0] == "1080p")
    return {
        "wait_s": round(wait_s, 2),
        "stall_s": round(stall_s, 2),
        "wrong_segment_count": sum(
            digest != hashlib.sha256(Film(arguments.film, "x264").compute_reference(rendition, index)).hexdigest()
            for rendition, index, digest in generator.sample(videos, CHECKED_SEGMENT_COUNT)
        ),
    }


def prepare_film(host: Host, film_id: str) -> dict[str, Any]:
    token = host.make_token("admin")
    start_time = time.monotonic()
    renditions = [f"--rendition={rendition}" for rendition in ("1080p", "720p", "480p", "360p")]
    run_command(
        "env", f"PLAYHEAD_TOKEN={token}", get_binary("playhead"), "prepare", film_id, *renditions, "--server", host.url
    )
    return {"duration_s": round(time.monotonic() - start_time, 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("film", type=Path)
    parser.add_argument("--film-duration-s", type=int, default=300)
    parser.add_argument("--keyframe-interval-s", type=float, default=10)
    parser.add_argument("--host-count", type=int, default=3)
    parser.add_argument("--host-cores", type=int, default=4)
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--prepare", action="store_true")
    arguments = parser.parse_args()
    if not arguments.film.exists():
        write_film(arguments.film, arguments.film_duration_s, arguments.keyframe_interval_s)
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        cluster, film_id = start_fleet(environment, arguments.film, arguments)
        figures = (
            prepare_film(cluster.hosts[0], film_id) if arguments.prepare else play_film(cluster, film_id, arguments)
        )
        print(json.dumps(figures | measure_cost(cluster)))


if __name__ == "__main__":
    main()

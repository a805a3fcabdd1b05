"""Measures the memory with which two hosts add, keep, seek in, scan and repair one very large film.

    PYTHONPATH=bench:tests/system python3 bench/large_film.py --size-gb 80

The film is a sparse Matroska file of tiny H.264 frames that are padded with zeros, without audio. The zeros in the
hosts' files are deallocated as they arrive. TMPDIR must report more free space than the film's size.
"""

import argparse
import os
import random
import shutil
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import psutil
from harness import Environment, Host, run_command, wait_until
from harness.swarm import Swarm

BYTES_PER_SECOND = 60_000_000 // 8
FRAME_RATE = 24
INTERVAL_S = 2
TIMEOUT_S = 3600
ELEMENT_IDS = {
    "block": "a3", "cluster": "1f43b675", "codec_id": "86", "codec_private": "63a2", "cue_position": "f1",
    "cue_point": "bb", "cue_positions": "b7", "cue_time": "b3", "cue_track": "f7", "cues": "1c53bb6b",
    "doc_type": "4282", "ebml": "1a45dfa3", "height": "ba", "info": "1549a966", "seek": "4dbb", "seek_head": "114d9b74",
    "seek_id": "53ab", "seek_position": "53ac", "segment": "18538067", "timestamp": "e7", "track": "ae",
    "track_number": "d7", "track_type": "83", "tracks": "1654ae6b", "video": "e0", "width": "b0",
}  # fmt: skip


def encode_header(name: str, size: int) -> bytes:
    return bytes.fromhex(ELEMENT_IDS[name]) + struct.pack("!Q", 1 << 56 | size)


def encode_element(name: str, *parts: bytes | int) -> bytes:
    content = b"".join(struct.pack("!Q", part) if isinstance(part, int) else part for part in parts)
    return encode_header(name, len(content)) + content


def encode_interval(path: Path) -> tuple[bytes, list[bytes]]:
    """Return the avcC record and the frames of one keyframe interval."""
    source = f"-v error -f lavfi -i testsrc2=s=128x72:r={FRAME_RATE}:d={INTERVAL_S}"
    run_command("ffmpeg", *source.split(), *"-c:v libx264 -bf 0 -sc_threshold 0".split(), path)
    rows = run_command("ffprobe", *"-v error -show_entries packet=size,pos -of csv=p=0".split(), path).split()
    content = path.read_bytes()
    record_offset = content.rindex(b"avcC") - 4
    record = content[record_offset + 8 : record_offset + struct.unpack_from("!I", content, record_offset)[0]]
    return record, [content[offset : offset + size] for size, offset in (map(int, row.split(b",")) for row in rows)]


def write_film(path: Path, interval_count: int) -> None:
    record, frames = encode_interval(path.with_suffix(".mp4"))
    block_size = BYTES_PER_SECOND // FRAME_RATE
    video = encode_element("video", encode_element("width", 128), encode_element("height", 72))
    fields: dict[str, bytes | int] = {
        "track_number": 1,
        "track_type": 1,
        "codec_id": b"V_MPEG4/ISO/AVC",
        "codec_private": record,
    }
    track = encode_element("track", *(encode_element(*field) for field in fields.items()), video)

    def encode_head(cues_position: int) -> bytes:
        cues_id = encode_element("seek_id", bytes.fromhex(ELEMENT_IDS["cues"]))
        seek = encode_element("seek", cues_id, encode_element("seek_position", cues_position))
        return encode_element("seek_head", seek) + encode_element("info") + encode_element("tracks", track)

    prefix = encode_element("ebml", encode_element("doc_type", b"matroska"))
    origin = len(prefix + encode_header("segment", 0))
    cues = []
    with path.open("wb") as file:
        file.seek(origin + len(encode_head(0)))
        for time_ms in range(0, 1000 * INTERVAL_S * interval_count, 1000 * INTERVAL_S):
            positions = encode_element("cue_track", 1) + encode_element("cue_position", file.tell() - origin)
            cue = encode_element("cue_time", time_ms) + encode_element("cue_positions", positions)
            cues.append(encode_element("cue_point", cue))
            timestamp = encode_element("timestamp", time_ms)
            size = len(timestamp) + len(frames) * (len(encode_header("block", 0)) + block_size)
            file.write(encode_header("cluster", size) + timestamp)
            for number, frame in enumerate(frames):
                data = struct.pack("!BhB", 0x81, round(1000 * number / FRAME_RATE), 0 if number else 0x80) + frame
                # A NAL unit of filler data takes the rest of the block.
                unit_size = block_size - len(data) - 4
                file.write(encode_header("block", block_size) + data + struct.pack("!IB", unit_size, 12))
                file.seek(unit_size - 2, os.SEEK_CUR)
                file.write(b"\x80")
        cues_position = file.tell() - origin
        file.write(encode_element("cues", *cues))
        size = file.tell() - origin
        file.seek(0)
        file.write(prefix + encode_header("segment", size) + encode_head(cues_position))


def deallocate_zeros(hosts: list[Host], stop: threading.Event) -> None:
    def dig_holes(path: str) -> None:
        subprocess.run(["fallocate", "--dig-holes", path], stderr=subprocess.DEVNULL)

    seen_paths: set[tuple[str, int]] = set()
    with ThreadPoolExecutor(8) as pool:
        while not stop.wait(0.3):
            paths = []
            for host in hosts:
                for directory, _, names in os.walk(host.data_directory / "source-replicas"):
                    keys = {(f"{directory}/{name}", host.pid) for name in names if name[0].isdigit()} - seen_paths
                    seen_paths |= keys
                    paths += [path for path, _ in keys]
            list(pool.map(dig_holes, paths))


@contextmanager
def measure_phase(name: str, hosts: list[Host]) -> Iterator[None]:
    """Print the duration of the block, and the largest RSS of any host and of any worker, sampled every 0.1 s."""
    peaks, stop, start_time = {"host": 0, "worker": 0}, threading.Event(), time.monotonic()

    def sample_memory() -> None:
        while not stop.wait(0.1):
            for host in hosts:
                with suppress(psutil.Error):
                    peaks["host"] = max(peaks["host"], psutil.Process(host.pid).memory_info().rss)
                    peaks["worker"] = max(
                        [peaks["worker"], *(child.memory_info().rss for child in host.list_children())]
                    )

    sampler = threading.Thread(target=sample_memory)
    sampler.start()
    try:
        yield
    finally:
        stop.set()
        sampler.join()
        sizes = ", ".join(f"{kind} {size >> 20} MiB" for kind, size in peaks.items())
        print(f"{name}: {time.monotonic() - start_time:.0f} s, {sizes}", flush=True)


def seek_in_film(host: Host, film_id: str, interval_count: int, seek_count: int) -> None:
    for index in [interval_count - 1, *random.Random(1).choices(range(interval_count), k=seek_count - 1)]:
        viewing = host.open_viewing(film_id, INTERVAL_S * index, "source")
        if (size := len(viewing.fetch_segment(index))) < 0.99 * INTERVAL_S * BYTES_PER_SECOND:
            raise RuntimeError(f"segment {index} has only {size} bytes")
        viewing.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--size-gb", type=float, default=80)
    parser.add_argument("--seek-count", type=int, default=100)
    parser.add_argument("--bytes-per-second", type=int, default=500_000_000, help="of the download and of the repair")
    options = parser.parse_args()
    interval_count = round(options.size_gb * 1e9 / BYTES_PER_SECOND / INTERVAL_S)
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        path = Path(directory) / "film.mkv"
        write_film(path, interval_count)
        swarm_options = {"duration_s": INTERVAL_S * interval_count, "throughput_ratio": 100, "piece_bytes": 16 << 20}
        swarm = Swarm(Path(directory), "swarm", path, **swarm_options)
        environment.processes.append(swarm)
        swarm.spawn()
        wait_until(swarm.is_ready, "the torrent", TIMEOUT_S)
        config = {"encoder.backend": "x264", "log_level": "info", "source.keep": None, "encoder.scan_delay_s": 1}
        rates = dict.fromkeys(["source.bytes_per_second", "cluster.repair_bytes_per_second"], options.bytes_per_second)
        cluster = environment.start_cluster(
            2, config | rates | {"store.quota_bytes": 2 * path.stat().st_size + 10**9}
        )
        hosts, stop = cluster.hosts, threading.Event()
        deallocator = threading.Thread(target=deallocate_zeros, args=(hosts, stop))
        deallocator.start()

        def poll_film() -> dict[str, Any]:
            time.sleep(1)
            return hosts[0].call_api("GET", f"/v1/films/{film_id}")

        def wait_until_kept() -> None:
            wait_until(lambda: bool(poll_film()["source"]["state"] == "kept"), "the film to be kept", TIMEOUT_S)

        try:
            with measure_phase(f"add {path.stat().st_size / 1e9:.1f} GB", hosts):
                film_id = cluster.add_film(swarm.torrent_path)
            with measure_phase("keep", hosts):
                wait_until_kept()
            swarm.kill()
            with measure_phase(f"{options.seek_count} seeks", hosts):
                seek_in_film(hosts[0], film_id, interval_count, options.seek_count)
            with measure_phase("the rest of the scan", hosts):
                wait_until(lambda: bool(poll_film()["index_state"] == "confirmed"), "the scan", TIMEOUT_S)
            hosts[1].stop()
            shutil.rmtree(hosts[1].data_directory / "source-replicas")
            hosts[1].start()
            with measure_phase("repair of one whole copy", hosts):
                wait_until(lambda: any(hosts[1].data_directory.glob("source-replicas/*/*")), "a repair", TIMEOUT_S)
                wait_until_kept()
            hosts[0].stop()
            with measure_phase(f"{options.seek_count} seeks in the new copy", hosts):
                seek_in_film(hosts[1], film_id, interval_count, options.seek_count)
        finally:
            stop.set()
            deallocator.join()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Time the worker's part of seeks and of playback, with this script in the place of its host and the film in memory.

Several workers are timed alternately on the same positions. Each has the film's bytes at hand.
"""

import argparse
import bisect
import fcntl
import json
import mmap
import os
import random
import socket
import statistics
import struct
import subprocess
import time
from enum import IntEnum
from pathlib import Path
from typing import Any

import psutil

FRAME_HEADER = struct.Struct("=IIII")
CHANNEL_DESCRIPTOR = 3
SHARED_MEMORY_DESCRIPTOR = 5
PROTOCOL_VERSION = 5
# As in src/encoder/shared_payloads.hpp.
REGION_SIZE, PAYLOAD_OFFSET = 16 << 20, 64
VIEWER_COUNT, PLAYED_SEGMENT_COUNT = 30, 30
FFMPEG_DURATION_S = 600


class MessageType(IntEnum):
    """As in src/encoder/worker_protocol.hpp."""

    JOB = 0
    DATA = 3
    READ = 4
    LOAD_INDEX = 6
    OUTPUT = 8
    DONE = 9
    FAILED = 10
    LIST_SIDECARS = 12


class Worker:
    def __init__(self, program: str, command: str, film: mmap.mmap, index: bytes = b"") -> None:
        self.film, self.index, self.read_count = memoryview(film), index, 0
        self.channel, remote = socket.socketpair()
        self.replies = self.channel.makefile("rb")
        memory = os.memfd_create("payloads")
        os.ftruncate(memory, 2 * REGION_SIZE)
        self.shared = mmap.mmap(memory, 0)

        def install_descriptors() -> None:
            sources = [fcntl.fcntl(source, fcntl.F_DUPFD_CLOEXEC, 10) for source in (remote.fileno(), memory)]
            os.dup2(sources[0], CHANNEL_DESCRIPTOR)
            os.dup2(sources[1], SHARED_MEMORY_DESCRIPTOR)

        profile = subprocess.check_output([program, "profile"], text=True).strip()
        self.process = subprocess.Popen(
            [program, command, "--identity", f"{PROTOCOL_VERSION}/{profile}", "--log-level", "off"],
            preexec_fn=install_descriptors,
            close_fds=False,
        )
        remote.close()
        os.close(memory)

    def send_message(self, message_type: MessageType, body: Any, payload: bytes | memoryview = b"") -> None:
        text = json.dumps(body).encode()
        is_shared = 0 < len(payload) <= REGION_SIZE - PAYLOAD_OFFSET
        if is_shared:
            self.shared[PAYLOAD_OFFSET : PAYLOAD_OFFSET + len(payload)] = payload
        self.channel.sendall(FRAME_HEADER.pack(message_type, len(text), len(payload), is_shared) + text)
        if payload and not is_shared:
            self.channel.sendall(payload)

    def take_shared_payload(self, size: int) -> bytes:
        payload = self.shared[REGION_SIZE + PAYLOAD_OFFSET : REGION_SIZE + PAYLOAD_OFFSET + size]
        self.shared[REGION_SIZE] = 0
        return payload

    def run_job(self, request: Any) -> dict[str, bytes]:
        self.send_message(MessageType.JOB, request)
        outputs: dict[str, bytes] = {}
        while True:
            message_type, body_size, size, is_shared = FRAME_HEADER.unpack(self.replies.read(FRAME_HEADER.size))
            body = json.loads(self.replies.read(body_size))
            payload = self.take_shared_payload(size) if is_shared else self.replies.read(size)
            if message_type == MessageType.READ:
                self.read_count += 1
                self.send_message(MessageType.DATA, None, self.film[body["begin"] : body["end"]])
            elif message_type in (MessageType.LOAD_INDEX, MessageType.LIST_SIDECARS):
                self.send_message(MessageType.DATA, None, self.index or b"[]")
            elif message_type == MessageType.OUTPUT:
                outputs[body] = payload
            elif message_type == MessageType.FAILED:
                raise RuntimeError(f"job {request} failed: {body}")
            elif message_type == MessageType.DONE:
                return outputs

    def make_segment(
        self,
        index: int,
        renditions: list[str],
        should_reopen: bool = False,
        film: str = "film",
        is_scanned: bool = False,
    ) -> dict[str, bytes]:
        key = {"track": {"film": film, "profile": "", "rendition": renditions[-1]}, "index": index}
        return self.run_job(
            {
                "key": key,
                "renditions": renditions,
                "run_id": "",
                "discard_previous_state": should_reopen,
                "is_scanned": is_scanned,
            }
        )

    def time_segment_ms(self, *arguments: Any) -> float:
        """arguments are those of make_segment."""
        start_time = time.perf_counter()
        self.make_segment(*arguments)
        return 1000 * (time.perf_counter() - start_time)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()


class Subject:
    """One worker program, and the durations that have been measured with it."""

    def __init__(self, program: str, film: mmap.mmap, rendition: str) -> None:
        indexer = Worker(program, "index", film)
        index = indexer.run_job({"source_size": len(film), "corrections": ""})["index"]
        indexer.stop()
        header = json.loads(index[: index.index(b"\n")])
        cuts, timeline = header["cuts"], header["info"]["timeline"]
        self.frame_duration_s = timeline["frame_rate_denominator"] / timeline["frame_rate_numerator"]
        self.audio_rendition = next((track["id"] for track in header["info"]["alternate_audio"]), "audio-0")
        self.program, self.first_frames, self.seek_points = program, cuts["first_frames"], cuts["seek_points"]
        self.rendition = rendition
        self.worker = Worker(program, "remux" if rendition == "source" else "encode", film, index)
        self.worker.time_segment_ms(0, ["audio-0", "source"])
        self.durations_ms: dict[str, list[float]] = {}
        self.read_counts: dict[str, list[int]] = {}

    def time_seeks(self, frame: int) -> None:
        target = bisect.bisect_right(self.first_frames, frame) - 1
        point = self.seek_points[bisect.bisect_right(self.seek_points, target) - 1]
        both = [self.audio_rendition if self.rendition == "source" else "audio-0", self.rendition]
        jobs_by_name: dict[str, list[tuple[Any, ...]]] = {
            "seek point with audio": [(point, both, False)],
            "the same, film not open": [(point, both, True)],
            "the same, film scanned": [(point, both, False, "scanned", True)],
            "seek point alone": [(point, [self.rendition], False)],
            "exact seek": [(index, ["source"], False) for index in range(point, target) if self.rendition == "source"]
            + [(target, both, False)],
        }
        for name, jobs in jobs_by_name.items():
            # This makes the worker drop the bytes of the previous measurement.
            self.worker.time_segment_ms(0, ["source"])
            self.worker.read_count = 0
            self.durations_ms.setdefault(name, []).append(sum(self.worker.time_segment_ms(*job) for job in jobs))
            self.read_counts.setdefault(name, []).append(self.worker.read_count)

    def measure_playback(self, generator: random.Random, film_count: int, is_scanned: bool) -> float:
        """Return the core-seconds per film second of viewers of `source` who take turns, in film_count open films."""
        points = [point for point in self.seek_points if point + PLAYED_SEGMENT_COUNT < len(self.first_frames)]
        starts = generator.sample(points, min(VIEWER_COUNT, len(points)))
        process = psutil.Process(self.worker.process.pid)
        initial_cpu_s = sum(process.cpu_times()[:2])
        for offset in range(PLAYED_SEGMENT_COUNT):
            for viewer, start in enumerate(starts):
                film = f"film-{is_scanned}-{viewer % film_count}"
                self.worker.make_segment(start + offset, [self.audio_rendition, "source"], False, film, is_scanned)
        frame_count = sum(
            self.first_frames[start + PLAYED_SEGMENT_COUNT] - self.first_frames[start] for start in starts
        )
        return float((sum(process.cpu_times()[:2]) - initial_cpu_s) / (frame_count * self.frame_duration_s))


def measure_ffmpeg_copy(film: Path) -> float:
    """Return the core-seconds per film second of one continuous remux to fMP4, without the cost of FFmpeg's start."""

    def measure_cpu_s(duration_s: int) -> float:
        options = f"-t {duration_s} -map 0:v:0 -map 0:a:0 -c copy -movflags frag_keyframe+delay_moov -f mp4 -".split()
        initial_cpu_s = sum(os.times()[2:4])
        subprocess.run(["ffmpeg", "-v", "error", "-i", film, *options], stdout=subprocess.DEVNULL, check=True)
        return sum(os.times()[2:4]) - initial_cpu_s

    return (measure_cpu_s(FFMPEG_DURATION_S + 1) - measure_cpu_s(1)) / FFMPEG_DURATION_S


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("film", type=Path, help="a film of over 10 minutes that has the source rendition and audio")
    parser.add_argument("programs", nargs="+", help="playhead-worker programs")
    parser.add_argument("--rendition", default="source")
    parser.add_argument("--seek-count", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with arguments.film.open("rb") as file:
        film = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE)
    subjects = [Subject(program, film, arguments.rendition) for program in arguments.programs]
    generator = random.Random(arguments.seed)
    for _ in range(arguments.seek_count):
        frame = generator.randrange(subjects[0].first_frames[-2])
        for subject in subjects:
            subject.time_seeks(frame)
    print(f"ffmpeg -c copy: {measure_ffmpeg_copy(arguments.film):.4f} core-seconds per film second")
    for subject in subjects:
        print(subject.program)
        for film_count, is_scanned in [(1, False), (1, True), (VIEWER_COUNT, True)] * (arguments.rendition == "source"):
            cost = subject.measure_playback(generator, film_count, is_scanned)
            memory_mb = psutil.Process(subject.worker.process.pid).memory_info().rss / 1e6
            print(
                f"  playback, {film_count=}, {is_scanned=}: {cost:.4f} core-seconds per film second, {memory_mb:.0f} MB"
            )
        subject.worker.stop()
        for name, values in subject.durations_ms.items():
            p50_ms, p99_ms = statistics.median(values), statistics.quantiles(values, n=100)[98]
            read_count = statistics.mean(subject.read_counts[name])
            print(f"  {name:24} p50 {p50_ms:5.1f} ms, p99 {p99_ms:5.1f} ms, {read_count:3.0f} reads ({len(values)})")


if __name__ == "__main__":
    main()

"""The client of cold_seeks.py: one viewing on one host, which records when each fragment arrives."""

import http.client
import itertools
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from codec_films import FRAME_RATE
from saved_film import harness

AUDIO_RENDITION = "audio-0"
BOX_HEADER = struct.Struct(">I4s")
# Stalls are measured over the first segment and its successors.
PLAYED_SEGMENT_COUNT = 3
# docs/api.md tells a player to begin with 0.25 s of media.
START_FRAME_COUNT = FRAME_RATE // 4
IDLE_INTERVAL_S = 0.05


@dataclass(frozen=True)
class Download:
    body: bytes
    # The arrival time and the sample count of each fragment.
    fragments: list[tuple[float, int]]


@dataclass(frozen=True)
class Wait:
    """Each time counts from the statement, and includes the whole audio segment."""

    first_fragment_s: float
    # Until the fragment that contains the target frame.
    playable_s: float
    # Until START_FRAME_COUNT frames from the target on.
    buffered_s: float
    last_byte_s: float
    # The longest lateness of a frame, if playback begins at playable_s or at buffered_s.
    stall_s: float
    buffered_stall_s: float


class Viewer:
    def __init__(self, host: harness.Host, film_id: str, rendition: str) -> None:
        body = {"film_id": film_id, "position_s": 0, "rendition": rendition, "include_timeline": True}
        opened = host.call_api("POST", "/v1/viewings", "viewer", json=body)
        intervals = opened["timeline"]["intervals"]
        self.first_frames: list[int] = [0, *itertools.accumulate(itertools.chain(*intervals))]
        self.seek_points: list[int] = [0, *itertools.accumulate(map(len, intervals))]
        self.host, self.rendition = host, rendition
        self.viewing = harness.Viewing(opened, 0, rendition)
        self.viewing.fetch_segment(0)
        self.stop_encoders()

    def get_position_s(self, frame: int) -> float:
        return (frame + 0.1) / FRAME_RATE

    def stop_encoders(self) -> None:
        """Seek to the last segment, which leaves no run, and wait until the workers use no CPU time."""
        self.viewing.seek(self.get_position_s(self.first_frames[-2]))
        self.viewing.fetch_segment(len(self.first_frames) - 2)
        workers, previous_cpu_s = self.host.list_children(), -1.0
        while (cpu_s := sum(sum(worker.cpu_times()[:2]) for worker in workers)) != previous_cpu_s:
            previous_cpu_s = cpu_s
            time.sleep(IDLE_INTERVAL_S)

    def download_segment(self, rendition: str, index: int, generation: int) -> Download:
        connection = http.client.HTTPConnection(self.host.address, timeout=60)
        path = f"{urlsplit(self.viewing.base_url).path}/{rendition}/{index}.m4s"
        connection.request("GET", f"{path}?{generation=}&stream=true")
        response = connection.getresponse()
        if response.status != 200:
            raise RuntimeError(f"segment {index} of {rendition} returned {response.status}: {response.read()!r}")
        boxes, fragments, sample_count = [], [], 0
        while header := response.read(BOX_HEADER.size):
            size, box_type = BOX_HEADER.unpack(header)
            content = response.read(size - BOX_HEADER.size)
            boxes += [header, content]
            if box_type == b"moof":
                (sample_count,) = struct.unpack_from(">I", content, content.index(b"trun") + 8)
            elif box_type == b"mdat":
                fragments.append((time.perf_counter(), sample_count))
        connection.close()
        return Download(b"".join(boxes), fragments)

    def download_segments(self, rendition: str, index: int, generation: int) -> list[Download]:
        return [self.download_segment(rendition, index + offset, generation) for offset in range(PLAYED_SEGMENT_COUNT)]

    def measure_wait(self, index: int, frame: int, is_switch: bool) -> tuple[Wait, bytes]:
        """Start at frame, which is in segment index, and return that segment too. A switch comes from `source`."""
        changes: dict[str, Any] = {"position_s": self.get_position_s(frame), "state": "waiting"}
        if is_switch:
            position_s = self.get_position_s(self.first_frames[index - 1])
            self.viewing.switch_rendition("source", position_s=position_s, state="waiting")
            self.viewing.fetch_segment(index - 1)
            changes = {"state": "playing", "needed_from_s": self.get_position_s(frame)}
        generation = self.viewing.generation + 1
        with ThreadPoolExecutor() as pool:
            start_time = time.perf_counter()
            video_future = pool.submit(self.download_segments, self.rendition, index, generation)
            audio_future = pool.submit(self.download_segment, AUDIO_RENDITION, index, generation)
            self.viewing.switch_rendition(self.rendition, **changes)
            videos, audio_time = video_future.result(), audio_future.result().fragments[-1][0]
        self.stop_encoders()

        # For each frame from the start of the segment, the seconds until it could be played.
        arrivals_s = [
            max(arrival_time, audio_time) - start_time
            for video in videos
            for arrival_time, sample_count in video.fragments
            for _ in range(sample_count)
        ]
        played_s = arrivals_s[frame - self.first_frames[index] :]
        playable_s, buffered_s = played_s[0], played_s[START_FRAME_COUNT - 1]
        safe_start_s = max(arrival_s - offset / FRAME_RATE for offset, arrival_s in enumerate(played_s))
        stalls_s = safe_start_s - playable_s, max(safe_start_s - buffered_s, 0)
        last_byte_s = arrivals_s[self.first_frames[index + 1] - self.first_frames[index] - 1]
        return Wait(arrivals_s[0], playable_s, buffered_s, last_byte_s, *stalls_s), videos[0].body

    def download_start(self, frame_count: int) -> bytes:
        """Return the init segment and the segments that end within frame_count frames."""
        self.viewing.seek(0)
        indexes = [index for index, end_frame in enumerate(self.first_frames[1:]) if end_frame <= frame_count]
        init_segment = self.viewing.request_path(f"{self.rendition}/init.mp4").content
        return init_segment + b"".join(self.viewing.fetch_segment(index) for index in indexes)

"""A player that fetches video and audio segments in order, plays them in real time and states its playhead."""

import hashlib
import re
import time
from bisect import bisect_right
from collections import Counter
from contextlib import suppress
from itertools import accumulate, count

import requests
from harness import Host, Viewing, get_error_code, get_json, send_request

BUFFER_S = 30
SEGMENT_TIMEOUT_S = 10
RETRY_DELAY_S = 0.25
HEARTBEAT_INTERVAL_S = 10
# Moves a stated position off a segment boundary, which the playlist rounds.
BOUNDARY_OFFSET_S = 0.001


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


class Player:
    def __init__(self, host: Host, film_id: str, rendition: str, tolerance_s: float = 0) -> None:
        # The (rendition, index, SHA-256) of each segment that arrived.
        self.received: set[tuple[str, int, str]] = set()
        self.refusal_counts: Counter[str] = Counter()
        self.segment_starts_s: list[float] = []
        self._seek_points: list[int] = []
        self._url, self._film_id = host.url, film_id
        self._headers = {"Authorization": f"Bearer {host.make_token('viewer')}"}
        self._renditions, self._tolerance_s = [rendition], tolerance_s
        self._viewing: Viewing

    def open_viewing(self, position_s: float) -> float:
        """Return the position that the host chose."""
        body = {"film_id": self._film_id, "position_s": position_s, "rendition": self._renditions[0]}
        body |= self._describe_range(position_s) if self._tolerance_s else {}
        while (
            response := send_request("POST", f"{self._url}/v1/viewings", json=body, headers=self._headers)
        ).status_code == 503:
            self._record_refusal(response)
        opened = get_json(response)
        position_s = opened["position_s"] if self._tolerance_s else position_s
        self._viewing = Viewing(opened, position_s, self._renditions[0])
        multivariant = self._viewing.request_path("master.m3u8").text
        self._renditions[1:] = re.findall(r'TYPE=AUDIO,.*DEFAULT=YES.*URI="([^/]+)/', multivariant)[:1]
        playlist = self._viewing.request_path(f"{self._renditions[0]}/index.m3u8").text
        self.segment_starts_s = list(accumulate(map(float, re.findall(r"#EXTINF:([0-9.]+)", playlist)), initial=0.0))
        self._seek_points = [int(index) for index in re.findall(r"#EXT-X-PLAYHEAD-SEEK-POINT\n.*\n(\d+)", playlist)]
        return position_s

    def seek(self, position_s: float) -> float:
        """Return the position that the host chose."""
        if self._tolerance_s:
            query = {"rendition": self._renditions[0], "position_s": position_s} | self._describe_range(position_s)
            position_s = get_json(self._viewing.request_path("seek-point", params=query))["position_s"]
        self._viewing.seek(position_s)
        return position_s

    def close_viewing(self) -> None:
        self._viewing.close()

    def find_segment(self, position_s: float) -> int:
        return bisect_right(self.segment_starts_s, position_s + BOUNDARY_OFFSET_S) - 1

    def find_first_segment(self, position_s: float) -> int:
        """Return the first segment that position_s needs. `source` decodes only from a seek point on."""
        index = self.find_segment(position_s)
        is_source = self._renditions[0] == "source"
        return self._seek_points[bisect_right(self._seek_points, index) - 1] if is_source else index

    def fetch_segment(self, index: int, deadline: float) -> bool:
        """Return whether the video and the audio arrived before deadline."""
        return all(self._fetch_rendition(rendition, index, deadline) for rendition in self._renditions)

    def play_until(self, first_index: int, end_time: float) -> float:
        """Play from the start of segment first_index until end_time, and return the stalled seconds."""
        self._state_segment(first_index, "playing")
        origin_time, stall_s = time.monotonic() - self.segment_starts_s[first_index], 0.0
        heartbeat_time = time.monotonic() + HEARTBEAT_INTERVAL_S
        for index in count(first_index + 1):
            if time.monotonic() > heartbeat_time:
                heartbeat_time = time.monotonic() + HEARTBEAT_INTERVAL_S
                self._viewing.send_statement(position_s=time.monotonic() - origin_time - stall_s)
            due_time = origin_time + stall_s + self.segment_starts_s[index]
            sleep_until(min(due_time - BUFFER_S, end_time))
            if not self.fetch_segment(index, min(due_time, end_time)) and due_time < end_time:
                self._state_segment(index, "waiting")
                self.fetch_segment(index, end_time)
                stall_s += time.monotonic() - due_time
                self._state_segment(index, "playing")
            if time.monotonic() >= end_time:
                break
        return stall_s

    def _describe_range(self, position_s: float) -> dict[str, float]:
        return {"min_s": position_s - self._tolerance_s, "max_s": position_s + self._tolerance_s}

    def _state_segment(self, index: int, state: str) -> None:
        self._viewing.send_statement(position_s=self.segment_starts_s[index] + BOUNDARY_OFFSET_S, state=state)

    def _record_refusal(self, response: requests.Response) -> None:
        self.refusal_counts[str(get_error_code(response))] += 1
        time.sleep(RETRY_DELAY_S)

    def _fetch_rendition(self, rendition: str, index: int, deadline: float) -> bool:
        while (remaining_s := deadline - time.monotonic()) > 0:
            with suppress(requests.Timeout):
                timeout_s = min(SEGMENT_TIMEOUT_S, remaining_s)
                response = self._viewing.request_segment(index, rendition, timeout_s=timeout_s)
                if response.ok:
                    self.received.add((rendition, index, hashlib.sha256(response.content).hexdigest()))
                    return True
                self._record_refusal(response)
        return False

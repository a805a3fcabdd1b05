"""The three ways in which a member can watch. Each read is one request, at the position after the previous read."""

import math
import random
from abc import ABC, abstractmethod
from typing import Any
from urllib.parse import urljoin, urlsplit

from audit.client.film import Film
from audit.client.transport import Transport
from audit.client.viewing import Viewing, get_profile
from audit.records import ORIGINAL_FILE, SOURCE_RENDITION, Json, SpanKey

MAX_RANGE_SIZE = 1_500_000


class Access(ABC):
    def __init__(self, transport: Transport, film: Film, opening: Json, generator: random.Random) -> None:
        """opening is the record of a successful POST /v1/viewings."""
        self._transport = transport
        self._film = film
        self._random = generator
        self.opening = opening
        self.base_url: str = opening["reply"]["base_urls"][0]
        # Set by the owner, once a host has confirmed a revocation.
        self.revoked_at = math.inf
        # The share of the film that lies before the next read.
        self.progress = float(opening["body"]["position_s"] / film.duration_s)

    @abstractmethod
    def read_media(self) -> Json:
        """Return the record of the request."""

    @abstractmethod
    def get_media_path(self) -> str:
        """Return the path below a base URL of media that has been read, and so is probably saved."""

    def send_request(self, method: str, url: str, **options: Any) -> Json:
        labels = {"viewer": self.opening["reply"]["viewer_key"], "profile": get_profile(self.opening)}
        return self._transport.send_request(method, url, film=self._film.id, **labels, **options)


class PlainLink(Access):
    _media_path = "master.m3u8"

    def get_media_path(self) -> str:
        return self._media_path

    def read_media(self) -> Json:
        film, video = self._film, self.opening["body"]["rendition"]
        rendition = self._random.choice([video] * 3 + film.audio_renditions + film.subtitle_renditions[:1])
        begin = film.find_decoding_start(rendition, film.find_segment_index(self.progress * film.duration_s))
        name, end = str(begin), begin + 1
        if rendition == SOURCE_RENDITION:
            number = film.seek_points.index(begin)
            name, end = f"interval-{number}", film.get_interval(number)[1]
        span = SpanKey(film.id, rendition, begin, end)
        self._media_path = f"{rendition}/{name}.m4s"
        record = self.send_request("GET", f"{self.base_url}/{self._media_path}", kind="link_media", span=span)
        if record["status"] == 200 and rendition == video:
            self.progress = film.get_segment_start_s(end % film.segment_count) / film.duration_s
        return record


class OriginalLink(Access):
    def get_media_path(self) -> str:
        return str(self.opening["reply"]["file_url"]).removeprefix(f"{self.base_url}/")

    def read_media(self) -> Json:
        size = self.opening["reply"]["size_bytes"]
        begin = min(round(self.progress * size), size - 1)
        end = min(begin + self._random.randint(1, MAX_RANGE_SIZE), size)
        record = self.read_range(begin, end)
        if record["status"] == 206:
            self.progress = end % size / size
        return record

    def read_range(self, begin: int, end: int, host_url: str | None = None, **options: Any) -> Json:
        span = SpanKey(self._film.id, ORIGINAL_FILE, begin, end)
        headers = {"Range": f"bytes={begin}-{end - 1}"}
        file_url = self.opening["reply"]["file_url"]
        return self.send_request(
            "GET",
            urljoin(host_url or file_url, urlsplit(file_url).path),
            headers=headers,
            kind="link_media",
            span=span,
            **options,
        )


class StatedViewing(Access):
    """Each read is a seek, and a request to any of the viewing's hosts."""

    def __init__(self, transport: Transport, film: Film, opening: Json, generator: random.Random) -> None:
        super().__init__(transport, film, opening, generator)
        self._viewing = Viewing(transport, opening, film)

    def get_media_path(self) -> str:
        playhead = self._viewing.playhead
        index = self._film.find_segment_index(playhead["position_s"])
        return f"{playhead['rendition']}/{index}.m4s?generation={playhead['generation']}"

    def read_media(self) -> Json:
        viewing, rendition = self._viewing, self.opening["body"]["rendition"]
        viewing.start_generation(self.progress * self._film.duration_s, rendition)
        index = self._film.find_segment_index(viewing.get_position_s())
        base_url = self._random.choice(viewing.base_urls)
        return viewing.request_segment(base_url, rendition, index, viewing.playhead["generation"])

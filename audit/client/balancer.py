"""A load balancer in front of one adaptive link, which records what its player sends and gets back."""

import random
import re
from typing import NamedTuple
from urllib.parse import urljoin, urlsplit

from audit.client.film import Film
from audit.client.viewing import Fleet, get_profile
from audit.records import INIT_SEGMENT_INDEX, SOURCE_RENDITION, Json, SpanKey

# As proxy_read_timeout and proxy_next_upstream_tries in packaging/nginx.conf.
UPSTREAM_TIMEOUT_S = 8
MAX_TRY_COUNT = 3
MEDIA_PATTERN = re.compile(r"/v1/viewings/([^/]+)/([^/]+)/(?:(interval-)?(\d+)\.m4s|(init\.mp4)|[^/]+\.(?:m4s|vtt))")


class Reply(NamedTuple):
    record: Json
    content: bytes
    headers: dict[str, str]


def remove_host(url: str) -> str:
    return urlsplit(url)._replace(scheme="", netloc="").geturl()


class LinkBalancer:
    """Stays with one host until a request fails there, or until change_host(). Any thread may use it."""

    def __init__(self, fleet: Fleet, film: Film, opening: Json, player: str, upgrade_end: float) -> None:
        """The link stays at its host until upgrade_end, because the earlier release serves only its own links."""
        self._upgrade_end = upgrade_end
        self._fleet = fleet
        self._film = film
        self._opening = opening
        self._player = player
        self._host_url = f"http://{urlsplit(opening['reply']['base_urls'][0]).netloc}"
        self.labels = {"viewer": opening["reply"]["viewer_key"], "profile": get_profile(opening), "film": film.id}
        self.playlist_path = remove_host(opening["reply"]["playlist_url"])
        self.base_path: str = urlsplit(opening["reply"]["base_urls"][0]).path

    def change_host(self) -> None:
        if self._fleet.transport.recorder.get_time() > self._upgrade_end:
            self._host_url = random.choice([url for url in self._fleet.host_urls if url != self._host_url])

    def forward_request(self, path: str, headers: dict[str, str] | None = None) -> Reply:
        """path may be a URL, as in the pathways of content steering."""
        path = remove_host(path)
        transport, labels = self._fleet.transport, self.labels | self._describe_path(path, headers or {})
        for _ in range(MAX_TRY_COUNT):
            record = transport.send_request(
                "GET", self._host_url + path, None, headers, UPSTREAM_TIMEOUT_S, player=self._player, **labels
            )
            if record["status"]:
                break
            self.change_host()
        # A retiring host sends a player to another host's own name.
        if (host_url := f"http://{urlsplit(transport.headers.get('Location', '')).netloc}") in self._fleet.host_urls:
            self._host_url = host_url
        return Reply(record, transport.content, transport.headers)

    def fetch_path(self, path: str, deadline: float) -> Reply:
        """Follow redirects until deadline."""
        reply = self.forward_request(path)
        while reply.record["status"] == 307 and reply.record["time"] < deadline:
            path = urljoin(path, reply.headers["Location"])
            reply = self.forward_request(path)
        return reply

    def delete_link(self) -> None:
        labels = self.labels | {"revoked_viewer": self.labels["viewer"]}
        for _ in range(MAX_TRY_COUNT):
            url = self._host_url + self.base_path
            record = self._fleet.transport.send_request(
                "DELETE", url, None, None, UPSTREAM_TIMEOUT_S, kind="revoke", **labels
            )
            if record["status"] in (200, 202):
                return
            self.change_host()

    def _describe_path(self, path: str, headers: dict[str, str]) -> Json:
        """Only the entries of the link's first profile have a reference. mpv gets its subtitles in Matroska."""
        if not (match := MEDIA_PATTERN.fullmatch(urlsplit(path).path)):
            return {"kind": "link_playlist", "path": path.removeprefix(self.base_path)}
        viewing_id, rendition, is_interval, number, is_init = match.groups()
        is_altered = headers.get("Range", "bytes=0-") != "bytes=0-" or (
            self._player == "mpv" and (is_init or rendition.startswith("subtitles"))
        )
        if viewing_id != self._opening["reply"]["viewing_id"] or is_altered or not (number or is_init):
            return {"kind": "link_playlist" if is_init else "link_entry", "rendition": rendition}
        if is_init:
            return {"kind": "init", "rendition": rendition, "index": INIT_SEGMENT_INDEX}
        begin, end = self._film.get_interval(int(number)) if is_interval else (int(number), int(number) + 1)
        # These players get other decoding times, and mpv padding after a long hold.
        is_retimed = self._player == "mpv" or (self._player == "gstreamer" and rendition == SOURCE_RENDITION)
        return {
            "kind": "link_media",
            "is_retimed": is_retimed,
            "rendition": rendition,
            "span": SpanKey(self._film.id, rendition, begin, end),
        }

"""Players that make no statements, on adaptive links behind a load balancer."""

import random
import re
import time
from bisect import bisect_right
from itertools import accumulate
from typing import NamedTuple
from urllib.parse import urljoin

from audit.client.balancer import LinkBalancer
from audit.client.catalogue import CatalogueEntry
from audit.client.stock_player import play_in_stock_player
from audit.client.viewing import RETRY_DELAY_S, Fleet, get_profile
from audit.records import is_transcode
from audit.schedule import Phase

# This audit's own player, which needs no decodable segments.
SCRIPTED_PLAYER = "scripted"
LINK_LIFETIME_S = (20, 70)
# No link is opened this soon before the end of its phases.
MIN_LIFETIME_S = 4
BUFFER_S = 16
ENTRY_TIMEOUT_S = 20
# For each entry.
ACTION_WEIGHTS = {"continue": 8, "switch": 2, "seek": 1, "probe": 1, "change_host": 1, "pause": 0.2}


class Variant(NamedTuple):
    rendition: str
    # Those of the video's media playlist, and of its audio group.
    path: str
    audio_paths: list[str]


def run_link_player(fleet: Fleet, entry: CatalogueEntry, player: str, name: str, phases: list[Phase]) -> None:
    """Play one link after another. A link lasts through an upgrade, and ends before a quiet phase."""
    recorder, generator = fleet.transport.recorder, random.Random(name)
    for phase in (phase for phase in phases if phase.name != "quiet"):
        later_starts = (other.start for other in phases if other.name == "quiet" and other.start >= phase.end)
        end = min(later_starts, default=phases[-1].end) - 1
        upgrade_end = max((other.end + MIN_LIFETIME_S for other in phases if other.name == "upgrade"), default=0)
        recorder.sleep_until(phase.start)
        while (now := recorder.get_time()) < min(phase.end, end - MIN_LIFETIME_S):
            deadline = min(end, max(now, upgrade_end) + generator.uniform(*LINK_LIFETIME_S))
            if not (balancer := open_link(fleet, entry, player, f"{name}-{generator.getrandbits(32)}", upgrade_end)):
                time.sleep(RETRY_DELAY_S)
                continue
            if player == SCRIPTED_PLAYER:
                ScriptedPlayer(fleet, entry, balancer, generator).play_until(deadline)
            else:
                play_in_stock_player(recorder, balancer, player, deadline)
            balancer.delete_link()


def open_link(fleet: Fleet, entry: CatalogueEntry, player: str, member: str, upgrade_end: float) -> LinkBalancer | None:
    if not (member_fleet := fleet.issue_token(member)):
        return None
    position_s = entry.get_latest_film().draw_position_s(random.Random(member), 3 * LINK_LIFETIME_S[1])
    # The earlier release has no adaptive links.
    rendition = (
        "auto" if fleet.transport.recorder.get_time() > upgrade_end else entry.get_latest_film().stated_renditions[0]
    )
    body = {"film_id": entry.id, "plain": True, "rendition": rendition, "position_s": position_s}
    url = f"{random.choice(fleet.host_urls)}/v1/viewings"
    opening = member_fleet.call_api("POST", url, body, kind="open_link", film=entry.id, player=player)
    if opening["status"] != 200:
        return None
    balancer = LinkBalancer(fleet, entry.get_latest_film(), opening, player, upgrade_end)
    if get_profile(opening) == entry.get_latest_film().profile:
        return balancer
    # No viewer has fetched the timeline of the film's new profile yet.
    balancer.delete_link()
    return None


class ScriptedPlayer:
    """Follows the playlists as an HLS player does, and switches, seeks, probes and changes its host at random."""

    def __init__(self, fleet: Fleet, entry: CatalogueEntry, balancer: LinkBalancer, generator: random.Random) -> None:
        self._recorder = fleet.transport.recorder
        self._film = entry.get_latest_film()
        self._balancer = balancer
        self._random = generator
        # The end times and the paths of each media playlist's entries.
        self._playlists: dict[str, tuple[list[float], list[str]]] = {}

    def play_until(self, deadline: float) -> None:
        all_variants = self._fetch_variants(deadline)
        if not (variants := [item for item in all_variants if item.rendition in self._film.stated_renditions]):
            return
        variant, position_s = variants[0], self._film.draw_position_s(self._random, 2 * BUFFER_S)
        zero_time = self._recorder.get_time() - position_s
        while (now := self._recorder.get_time()) < deadline:
            action = self._random.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))[0]
            if action == "seek" or position_s > self._film.duration_s - BUFFER_S:
                position_s = self._film.draw_position_s(self._random, 2 * BUFFER_S)
                zero_time = now - position_s
            elif action == "switch":
                variant = self._random.choice(variants)
            elif action == "probe":
                self._fetch_playlist(self._random.choice(all_variants).path, deadline)
            elif action == "change_host":
                self._balancer.change_host()
            elif action == "pause":
                zero_time += self._random.uniform(0, BUFFER_S)
            if (end_s := self._fetch_entry(variant.path, position_s, deadline)) is None:
                variant = self._random.choice(
                    [item for item in variants if is_transcode(item.rendition)][-1:] or variants
                )
                time.sleep(RETRY_DELAY_S)
                continue
            for path in variant.audio_paths[:1]:
                audio_s: float | None = position_s
                while audio_s is not None and audio_s < end_s - 0.01:
                    audio_s = self._fetch_entry(path, audio_s, deadline)
            position_s, zero_time = end_s, max(zero_time, self._recorder.get_time() - position_s)
            self._recorder.sleep_until(min(deadline, zero_time + position_s - BUFFER_S))

    def _fetch_variants(self, deadline: float) -> list[Variant]:
        path = f"{self._balancer.base_path}/master.m3u8"
        reply = self._balancer.fetch_path(path, deadline)
        text = reply.content.decode() if reply.record["status"] == 200 else ""
        audio = re.findall(r'^#EXT-X-MEDIA:TYPE=AUDIO.*GROUP-ID="([^"]+)".*URI="([^"]+)"', text, re.MULTILINE)
        return [
            Variant(
                uri.split("/")[-2],
                urljoin(path, uri),
                [urljoin(path, audio_uri) for group, audio_uri in audio if f'AUDIO="{group}"' in attributes],
            )
            for attributes, uri in re.findall(r"^#EXT-X-STREAM-INF:(.*)\n(.+)", text, re.MULTILINE)
        ]

    def _fetch_playlist(self, path: str, deadline: float) -> None:
        reply = self._balancer.fetch_path(path, deadline)
        if reply.record["status"] == 200:
            text = reply.content.decode()
            entries = re.findall(r"^#EXTINF:([\d.]+).*\n([^#].*)", text, re.MULTILINE)
            ends_s = list(accumulate(float(duration_s) for duration_s, _ in entries))
            self._playlists.setdefault(path, (ends_s, [urljoin(path, uri) for _, uri in entries]))
            for uri in re.findall(r'^#EXT-X-MAP:URI="([^"]+)"', text, re.MULTILINE):
                self._balancer.fetch_path(urljoin(path, uri), deadline)

    def _fetch_entry(self, playlist_path: str, position_s: float, deadline: float) -> float | None:
        """Return the end of the entry at position_s, or None if it has not arrived."""
        if playlist_path not in self._playlists:
            self._fetch_playlist(playlist_path, deadline)
        if playlist_path not in self._playlists:
            return None
        ends_s, paths = self._playlists[playlist_path]
        index = min(bisect_right(ends_s, position_s + 0.01), len(paths) - 1)
        start = self._recorder.get_time()
        record = self._balancer.fetch_path(paths[index], min(deadline, start + ENTRY_TIMEOUT_S)).record
        self._recorder.write_record("link_wait", start=start, status=record["status"], **self._balancer.labels)
        return ends_s[index] if record["status"] == 200 else None

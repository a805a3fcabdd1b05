"""One seed: a swarm, a host and a viewer that opens, seeks, and opens again after the host has restarted.

As a program, it runs in private namespaces, reads its pickled arguments from stdin and writes result.json.
"""

import json
import math
import pickle
import random
import re
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from harness import Host, send_request, wait_until
from harness.process import Json
from realtime_player import Player
from stock_players import Mpv

from .options import Options
from .peers import Peer, compute_floor_s, draw_peers, list_initial_seeders
from .relay import HOST_ADDRESS
from .source import Source
from .swarm import RealSwarm, SimulatedSwarm, start_swarm
from .tracker import HOST_PEER_PORT

HTTP_PORT = 19002
INDEX_TIMEOUT_S = 180
WAIT_TIMEOUT_S = 30
# The time from one seek to the next. Playback lasts at least MIN_PLAYBACK_S.
SEEK_INTERVAL_RANGE_S = (10, 14)
MIN_PLAYBACK_S = 2
# mpv shows a picture once it has this much of the film, for its decoders' delay and its audio buffer.
MPV_START_S = 0.3
# Targets are further apart than the host reads ahead, so that no seek profits from an earlier one.
TARGET_SPACING_S, TARGET_JITTER_S, TARGET_MARGIN_S = 140, 20, 100


def draw_targets(source: Source, target_count: int, generator: random.Random) -> list[float]:
    starts_s = range(TARGET_MARGIN_S, source.duration_s - TARGET_MARGIN_S, TARGET_SPACING_S)
    if target_count > len(starts_s):
        raise ValueError(f"a film of {source.duration_s} s allows a --seek-count of {len(starts_s) - 2} at most")
    return generator.sample([start_s + generator.uniform(0, TARGET_JITTER_S) for start_s in starts_s], target_count)


def start_host(options: Options, directory: Path) -> Host:
    config = {
        "listen": f"{HOST_ADDRESS}:{HTTP_PORT}",
        "log_level": "info",
        "swarm.listen_port": HOST_PEER_PORT,
        "source.keep": None,
        "encoder.backend": options.encoder,
        "encoder.simulated_cost": "sleep",
        "encoder.cores": 4,
        # The film must fit the library to be downloaded unwatched. Only what is fetched takes space.
        "store.quota_bytes": 10_000_000_000,
    }
    host = Host(directory, "host", config | dict(options.settings))
    host.start()
    return host


@dataclass
class Measurement:
    options: Options
    source: Source
    peers: list[Peer]
    swarm: RealSwarm | SimulatedSwarm
    host: Host
    generator: random.Random

    def __post_init__(self) -> None:
        self._start_time = time.monotonic()
        self._headers = {"Authorization": f"Bearer {self.host.make_token('admin')}"}

    def measure_run(self) -> Json:
        targets_s = draw_targets(self.source, self.options.seek_count + 2, self.generator)
        film_id, index_s = self._add_film()
        idle_utilization = self._measure_idle_download(film_id)
        measure = self._measure_mpv if self.options.mpv else self._measure_player
        return (
            measure(film_id, targets_s)
            | {
                "index_s": index_s,
                "idle_utilization": idle_utilization,
                "replaced_peer_count": sum(peer.end_s < time.monotonic() - self._start_time for peer in self.peers),
                "limits_bytes_per_s": self._sum_limits(),
            }
            | self.swarm.describe_run()
        )

    def _measure_idle_download(self, film_id: str) -> float:
        """Wait until the first open, and return the bytes stored meanwhile over those that the limits allow."""

        def get_stored_size() -> int:
            film = send_request("GET", f"{self.host.url}/v1/films/{film_id}", headers=self._headers).json()
            return int((film.get("source") or {}).get("stored_bytes", 0))

        start_time, start_size = time.monotonic(), get_stored_size()
        time.sleep(self.options.open_delay_s)
        return (get_stored_size() - start_size) / (time.monotonic() - start_time) / sum(self._sum_limits().values())

    def _measure_player(self, film_id: str, targets_s: list[float]) -> Json:
        first_s, *seek_targets_s, last_s = targets_s
        player = Player(self.host, film_id, self.options.rendition, self.options.tolerance_s)
        waits = [self._measure_wait(player, "open", first_s)]
        waits += [self._measure_wait(player, "seek", target_s) for target_s in seek_targets_s]
        player.close_viewing()
        self.host.restart()
        waits.append(self._measure_wait(player, "rejoin", last_s))
        return {"waits": waits, "refusal_counts": player.refusal_counts, "received": sorted(player.received)}

    def _measure_mpv(self, film_id: str, targets_s: list[float]) -> Json:
        is_original = self.options.rendition == "original"
        body: Json = {"original": True} if is_original else {"plain": True, "rendition": self.options.rendition}
        link = self.host.call_api("POST", "/v1/viewings", json={"film_id": film_id, **body})
        mpv, waits = Mpv(self.host.config_path.parent, self.options.mpv_options), []
        for index, target_s in enumerate(targets_s[:-1]):
            sizes_before, start_time = self.swarm.count_sent_bytes(), time.monotonic()
            if index == 0:
                mpv.open_url(link["file_url" if is_original else "playlist_url"], target_s)
            else:
                mpv.seek(target_s, self.options.mpv == "exact")
            wait = self._describe_wait("seek" if index else "open", target_s, start_time, sizes_before)
            position_s, play_time = mpv.get_position_s(), time.monotonic()
            stall_s = mpv.play_until(self._draw_end_time(start_time))
            needed_size = self.source.count_needed_bytes(position_s, position_s + MPV_START_S)
            waits.append(wait | self._describe_playback(position_s, needed_size, play_time, stall_s))
        mpv.close()
        return {"waits": waits, "refusal_counts": {}, "received": []}

    def _sum_limits(self) -> dict[str, int]:
        seeders = list_initial_seeders(self.peers)
        return {
            peer.client: sum(other.bytes_per_s for other in seeders if other.client == peer.client) for peer in seeders
        }

    def _add_film(self) -> tuple[str, float]:
        """Return the film id and the seconds until the film was ready."""
        start_time = time.monotonic()
        film_id = self.host.post_torrent(self.swarm.torrent_path)

        def is_ready() -> bool:
            film = send_request("GET", f"{self.host.url}/v1/films/{film_id}", headers=self._headers).json()
            if film.get("state") == "failed":
                raise RuntimeError(f"the film was not indexed: {film}")
            return bool(film.get("state") == "ready")

        wait_until(is_ready, "the film to be indexed", INDEX_TIMEOUT_S)
        return film_id, time.monotonic() - start_time

    def _read_reported_ratio(self) -> float | None:
        metrics = send_request("GET", f"{self.host.url}/metrics", headers=self._headers).text
        ratio = float(re.findall(r"^playhead_swarm_throughput_ratio_min (\S+)", metrics, re.MULTILINE)[0])
        return ratio if math.isfinite(ratio) else None

    def _measure_wait(self, player: Player, kind: str, target_s: float) -> Json:
        if not self.swarm.is_running():
            raise RuntimeError("a process of the swarm exited")
        sizes_before, start_time = self.swarm.count_sent_bytes(), time.monotonic()
        position_s = player.seek(target_s) if kind == "seek" else player.open_viewing(target_s)
        index = player.find_segment(position_s)
        needed_indexes = range(player.find_first_segment(position_s), index + 1)
        is_served = all(player.fetch_segment(needed, start_time + WAIT_TIMEOUT_S) for needed in needed_indexes)
        wait = self._describe_wait(kind, target_s, start_time, sizes_before)
        play_time = time.monotonic()
        stall_s = player.play_until(index, self._draw_end_time(start_time)) if is_served else 0
        needed_size = self.source.count_needed_bytes(*player.segment_starts_s[index : index + 2])
        playback = self._describe_playback(position_s, needed_size, play_time, stall_s)
        return wait | playback | {"indexes": list(needed_indexes), "is_served": is_served}

    def _draw_end_time(self, start_time: float) -> float:
        return max(start_time + self.generator.uniform(*SEEK_INTERVAL_RANGE_S), time.monotonic() + MIN_PLAYBACK_S)

    def _describe_wait(self, kind: str, target_s: float, start_time: float, sizes_before: dict[str, int]) -> Json:
        """Call it when the wait ends."""
        sizes = self.swarm.count_sent_bytes()
        return {
            "kind": kind,
            "target_s": target_s,
            "indexes": [],
            "is_served": True,
            "wait_s": time.monotonic() - start_time,
            "sent_bytes": {client: size - sizes_before[client] for client, size in sizes.items()},
        }

    def _describe_playback(self, position_s: float, needed_size: int, play_time: float, stall_s: float) -> Json:
        return {
            "position_s": position_s,
            "floor_s": compute_floor_s(self.options, self.peers, needed_size),
            "needed_bytes": needed_size,
            "play_s": time.monotonic() - play_time,
            "stall_s": stall_s,
            "reported_throughput_ratio": self._read_reported_ratio(),
        }


def run_seed(options: Options, source: Source, seed: int, work_directory: Path, result_path: Path) -> None:
    peers = draw_peers(options, source.bytes_per_s, seed)
    swarm = start_swarm(options, source, peers, work_directory, seed)
    host = start_host(options, work_directory)
    result = Measurement(options, source, peers, swarm, host, random.Random(seed)).measure_run()
    result_path.write_text(json.dumps({"seed": seed} | result, indent=1))


if __name__ == "__main__":
    run_seed(*pickle.load(sys.stdin.buffer))

"""Starts the peers of one run, real or simulated, and replaces those that leave."""

import multiprocessing
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from harness import Process, run_command, wait_until
from harness.process import format_options

from .clients import Leecher, LibtorrentClient, start_client, start_private_seeder
from .options import Options
from .peers import Peer, list_initial_seeders
from .relay import HOST_PUBLIC_ADDRESS, Relay
from .source import Source
from .tracker import HOST_PEER_PORT, MIN_INTERVAL_S, TRACKER_URL, Tracker

CLIENT_START_S = 6
UPDATE_INTERVAL_S = 0.25
CONNECT_INTERVAL_S = 5


class ClientSupervisor:
    """Owns the clients. run() belongs in a process of its own."""

    def __init__(self, options: Options, source: Source, relay: Relay, tracker: Tracker, directory: Path) -> None:
        self._options, self._source, self._directory = options, source, directory
        self._relay, self._tracker = relay, tracker
        self._clients: dict[Peer, LibtorrentClient | Process] = {}
        self._leechers: list[Leecher] = []

    def run(self, peers: list[Peer], is_ready: Event) -> None:
        for peer in peers:
            if peer.start_s is None:
                self._start_peer(peer)
        time.sleep(CLIENT_START_S)
        self._leechers = [
            Leecher(self._options, self._source, index, self._directory / f"leecher-{index}")
            for index in range(self._options.leecher_count)
        ]
        downloading_peers = [peer for peer in peers if peer.client == "transmission_leecher"]
        private_seeder = start_private_seeder(self._source, downloading_peers)
        has_competitors = self._options.leecher_count + self._options.trader_count > 0
        churn_start_time = time.monotonic() + (self._options.leecher_lead_s if has_competitors else 0)
        connect_time = 0.0
        while True:
            now = time.monotonic()
            if now >= churn_start_time:
                is_ready.set()
                self._replace_peers(peers, now - churn_start_time)
            if now >= connect_time:
                connect_time = now + CONNECT_INTERVAL_S
                self._connect_clients()
                for peer in downloading_peers:
                    private_seeder.connect_peer(peer.address, peer.port)
            for leecher in self._leechers:
                leecher.deallocate_finished_pieces()
            time.sleep(UPDATE_INTERVAL_S)

    def _start_peer(self, peer: Peer) -> None:
        self._clients[peer] = start_client(self._options, self._source, peer, self._directory)
        self._tracker.is_online[peer.index] = True

    def _stop_peer(self, peer: Peer) -> None:
        self._tracker.is_online[peer.index] = False
        self._relay.is_silenced[peer.index] = peer.leaves_silently
        # A libtorrent session ends with its last reference.
        if isinstance(client := self._clients.pop(peer), Process):
            client.kill()

    def _replace_peers(self, peers: list[Peer], elapsed_s: float) -> None:
        for peer in peers:
            is_expected = (peer.start_s or 0) <= elapsed_s < peer.end_s
            client = self._clients.get(peer)
            if client and not is_expected:
                self._stop_peer(peer)
            elif is_expected and not client:
                self._start_peer(peer)
                self._connect_clients()
            elif isinstance(client, Process) and not client.is_running():
                raise RuntimeError(f"{peer} exited:\n{client.read_log()[-2000:]}")

    def _connect_clients(self) -> None:
        """Make the connections that announces would cause. libtorrent ignores a peer that it is connected to."""
        traders = [
            client
            for peer, client in self._clients.items()
            if peer.client == "trader" and isinstance(client, LibtorrentClient)
        ]
        for peer, client in self._clients.items():
            for downloader in [*self._leechers, *traders]:
                if downloader is not client:
                    downloader.connect_peer(peer.address, peer.port)
            if isinstance(client, LibtorrentClient) and peer.start_s is not None and self._tracker.is_host_listed.value:
                client.connect_peer(HOST_PUBLIC_ADDRESS, HOST_PEER_PORT)


class RealSwarm:
    """Needs a private network namespace. Its processes end with the PID namespace."""

    def __init__(self, options: Options, source: Source, peers: list[Peer], directory: Path) -> None:
        self.torrent_path = directory / "film.torrent"
        self.torrent_path.write_bytes(source.encode_torrent(TRACKER_URL))
        self._peers = peers
        self._relay, self._tracker = Relay(peers, options.limit_links), Tracker(peers)
        supervisor = ClientSupervisor(options, source, self._relay, self._tracker, directory)
        is_ready = multiprocessing.Event()
        self._processes = [
            multiprocessing.Process(target=self._relay.run, name="relay", daemon=True),
            multiprocessing.Process(target=supervisor.run, args=(peers, is_ready), name="supervisor", daemon=True),
        ]
        for process in self._processes:
            process.start()
        self._tracker.start()
        wait_until(
            lambda: is_ready.is_set() or not self.is_running(), "the clients to start", 300 + options.leecher_lead_s
        )

    def is_running(self) -> bool:
        return all(process.is_alive() for process in self._processes)

    def count_sent_bytes(self) -> dict[str, int]:
        """Return the bytes that each kind of client has sent to the host, with BitTorrent's framing."""
        sizes = dict.fromkeys((peer.client for peer in self._peers), 0)
        for peer in self._peers:
            sizes[peer.client] += self._relay.sent_sizes[peer.index]
        return sizes

    def describe_run(self) -> dict[str, object]:
        return {"max_relay_lag_s": self._relay.max_lag_s.value, "announces": self._tracker.host_announces}


class SimulatedSwarm:
    """Has as many bursty peers as there are libtorrent seeders, and as many delayed ones as Transmission seeders."""

    def __init__(self, options: Options, source: Source, peers: list[Peer], directory: Path, seed: int) -> None:
        self.torrent_path = directory / "film.torrent"
        peer_count = len(list_initial_seeders(peers))
        arguments = {
            "peers": peer_count,
            "throughput_ratio": options.throughput_ratio,
            "piece_bytes": options.piece_bytes,
            "seeder_fraction": 1,
            "mean_session_s": options.mean_session_s or 1e9,
            "bursty_fraction": 0 if options.limit_links else options.libtorrent / peer_count,
            "delayed_fraction": options.transmission / peer_count,
            "upload_slots": options.upload_slots,
            "leecher_count": options.leecher_count,
            "tracker_min_interval_s": MIN_INTERVAL_S,
            "duration_s": source.duration_s,
            "seed": seed,
            "torrent_out": self.torrent_path,
        }
        command: list[str | Path] = [options.simulator, "swarm", source.path, *format_options(arguments)]
        self._process = Process(command, directory / "swarm.log")
        self._process.spawn()
        wait_until(lambda: self.torrent_path.exists() or not self.is_running(), "the simulated swarm", timeout_s=300)

    def is_running(self) -> bool:
        return self._process.is_running()

    def count_sent_bytes(self) -> dict[str, int]:
        return {}

    def describe_run(self) -> dict[str, object]:
        return {}


def start_swarm(
    options: Options, source: Source, peers: list[Peer], directory: Path, seed: int
) -> RealSwarm | SimulatedSwarm:
    run_command("ip", "link", "set", "lo", "up")
    if options.simulated:
        return SimulatedSwarm(options, source, peers, directory, seed)
    return RealSwarm(options, source, peers, directory)

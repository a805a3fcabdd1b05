"""The stock clients. Each has its default settings, except for its address, its limits and peer discovery."""

import ctypes
import json
import random
import shutil
import time
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

import libtorrent
from harness import Process

from .options import Options
from .peers import FIRST_PEER_PORT, Peer
from .source import Source
from .tracker import TRACKER_URL

TRANSMISSION_LEECHER_DOWNLOAD_KB_PER_S = 100
TRADER_PIECE_FRACTION = 0.6
TRANSMISSION_PREFERS_ENCRYPTION, TRANSMISSION_REQUIRES_ENCRYPTION = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
PRIVATE_SEEDER_ADDRESS = IPv4Address("127.40.0.1")
FIRST_LEECHER_ADDRESS = IPv4Address("127.30.0.1")


class LibtorrentClient:
    """A session in this process, with one torrent."""

    def __init__(self, address: IPv4Address, port: int, settings: dict[str, Any], torrent: Any) -> None:
        self.session = libtorrent.session(
            {f"enable_{feature}": False for feature in ("dht", "lsd", "upnp", "natpmp")}
            | {"listen_interfaces": f"{address}:{port}", "outgoing_interfaces": str(address), "dht_bootstrap_nodes": ""}
            | {"aio_threads": 1, "disable_hash_checks": True}
            | settings
        )
        # By default, peers on local networks are exempt from rate limits and upload slots.
        class_filter = libtorrent.ip_filter()
        class_filter.add_rule("0.0.0.0", "255.255.255.255", 1 << libtorrent.session.global_peer_class_id)
        self.session.set_peer_class_filter(class_filter)
        self.torrent = self.session.add_torrent(torrent)

    def connect_peer(self, address: IPv4Address, port: int) -> None:
        self.torrent.connect_peer((str(address), port))


def describe_torrent(source: Source, directory: Path, flags: int) -> dict[str, Any]:
    return {"ti": libtorrent.torrent_info(source.metainfo), "save_path": str(directory), "flags": flags}


def start_libtorrent_seeder(options: Options, source: Source, peer: Peer) -> LibtorrentClient:
    settings = {
        "unchoke_slots_limit": options.upload_slots,
        "upload_rate_limit": 0 if options.limit_links else peer.bytes_per_s,
        "enable_incoming_tcp": not options.utp,
        "enable_outgoing_tcp": not options.utp,
    }
    if options.encryption:
        forced = int(libtorrent.enc_policy.forced)
        settings |= {"in_enc_policy": forced, "out_enc_policy": forced}
        settings |= {"allowed_enc_level": int(libtorrent.enc_level.rc4)}
    torrent = describe_torrent(source, source.path.parent, libtorrent.torrent_flags.seed_mode)
    return LibtorrentClient(peer.address, peer.port, settings, torrent)


def start_trader(options: Options, source: Source, peer: Peer, directory: Path) -> LibtorrentClient:
    """All traders of a run write to one copy of the film, of which each knows only its own pieces."""
    directory.mkdir(exist_ok=True)
    if not (directory / source.path.name).exists():
        shutil.copy(source.path, directory)
    torrent = libtorrent.add_torrent_params()
    torrent.ti, torrent.save_path = libtorrent.torrent_info(source.metainfo), str(directory)
    torrent.flags = libtorrent.torrent_flags.disable_pex
    generator = random.Random(peer.index)
    torrent.have_pieces = [generator.random() < TRADER_PIECE_FRACTION for _ in range(torrent.ti.num_pieces())]
    settings = {
        "unchoke_slots_limit": options.upload_slots,
        "upload_rate_limit": peer.bytes_per_s,
        "enable_outgoing_utp": False,
    }
    return LibtorrentClient(peer.address, peer.port, settings, torrent)


def start_private_seeder(source: Source, allowed_peers: list[Peer]) -> LibtorrentClient:
    """Start an unlimited seeder that refuses all but allowed_peers."""
    flags = libtorrent.torrent_flags.seed_mode | libtorrent.torrent_flags.apply_ip_filter
    settings = {"unchoke_slots_limit": -1, "enable_outgoing_utp": False}
    torrent = describe_torrent(source, source.path.parent, flags)
    seeder = LibtorrentClient(PRIVATE_SEEDER_ADDRESS, FIRST_PEER_PORT - 1, settings, torrent)
    address_filter = libtorrent.ip_filter()
    address_filter.add_rule("0.0.0.0", "255.255.255.255", 1)
    for peer in allowed_peers:
        address_filter.add_rule(str(peer.address), str(peer.address), 0)
    seeder.session.set_ip_filter(address_filter)
    return seeder


class Leecher(LibtorrentClient):
    """Downloads without delay, and uploads nothing."""

    def __init__(self, options: Options, source: Source, index: int, directory: Path) -> None:
        settings = {
            "unchoke_slots_limit": 0,
            "allowed_fast_set_size": 0,
            "enable_outgoing_utp": options.utp,
            "alert_mask": libtorrent.alert.category_t.piece_progress_notification,
        }
        torrent = describe_torrent(source, directory, libtorrent.torrent_flags.disable_pex)
        super().__init__(FIRST_LEECHER_ADDRESS + index, FIRST_PEER_PORT - 1, settings, torrent)
        self._path = directory / source.path.name
        self._piece_size = options.piece_bytes

    def deallocate_finished_pieces(self) -> None:
        for alert in self.session.pop_alerts():
            if isinstance(alert, libtorrent.piece_finished_alert):
                offset, size = ctypes.c_long(alert.piece_index * self._piece_size), ctypes.c_long(self._piece_size)
                with self._path.open("r+b") as file:
                    ctypes.CDLL(None).fallocate(file.fileno(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size)


def write_torrent(source: Source, peer: Peer, path: Path) -> None:
    """Only a replacement announces, and so connects to the host."""
    path.parent.mkdir(parents=True)
    path.write_bytes(source.encode_torrent(None if peer.start_s is None else TRACKER_URL))


def prepare_transmission(options: Options, source: Source, peer: Peer, directory: Path) -> list[str | Path]:
    """Write the settings and a resume file that skips verification, and return the command line."""
    info_hash = libtorrent.torrent_info(source.metainfo).info_hash()
    write_torrent(source, peer, directory / f"torrents/{info_hash}.torrent")
    resume: dict[str, Any] = {"destination": str(directory), "paused": 0}
    if peer.client == "transmission":
        progress = {"have": "all", "blocks": "all", "time-checked": [int(time.time())]}
        resume |= {"destination": str(source.path.parent), "progress": progress}
    (directory / "resume").mkdir()
    (directory / f"resume/{info_hash}.resume").write_bytes(libtorrent.bencode(resume))
    settings = {
        "bind-address-ipv4": str(peer.address),
        "peer-port": peer.port,
        "speed-limit-up": peer.bytes_per_s // 1000,
        "speed-limit-up-enabled": not options.limit_links,
        "speed-limit-down": TRANSMISSION_LEECHER_DOWNLOAD_KB_PER_S,
        "speed-limit-down-enabled": True,
        "upload-slots-per-torrent": options.upload_slots,
        "encryption": TRANSMISSION_REQUIRES_ENCRYPTION if options.encryption else TRANSMISSION_PREFERS_ENCRYPTION,
        "preallocation": 0,
    } | {f"{feature}-enabled": False for feature in ("dht", "lpd", "port-forwarding", "rpc")}
    (directory / "settings.json").write_text(json.dumps(settings))
    return ["transmission-daemon", "--foreground", "--config-dir", directory]


def prepare_aria2(options: Options, source: Source, peer: Peer, directory: Path) -> list[str | Path]:
    write_torrent(source, peer, directory / "film.torrent")
    arguments = (
        f"--no-conf --interface={peer.address} --disable-ipv6 --listen-port={peer.port} --enable-dht=false --quiet"
        " --enable-dht6=false --bt-enable-lpd=false --bt-seed-unverified --seed-ratio=0 --auto-save-interval=0"
        f" --max-upload-limit={0 if options.limit_links else peer.bytes_per_s}"
        f" --bt-force-encryption={json.dumps(options.encryption)}"
    )
    return ["aria2c", *arguments.split(), "--dir", source.path.parent, directory / "film.torrent"]


def start_client(options: Options, source: Source, peer: Peer, directory: Path) -> LibtorrentClient | Process:
    if peer.client == "libtorrent":
        return start_libtorrent_seeder(options, source, peer)
    if peer.client == "trader":
        return start_trader(options, source, peer, directory / "traders")
    prepare = prepare_aria2 if peer.client == "aria2" else prepare_transmission
    process = Process(prepare(options, source, peer, directory / str(peer.address)), directory / "clients.log")
    process.spawn()
    return process

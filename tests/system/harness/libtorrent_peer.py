"""A stock libtorrent client in the test's own process, and torrents for it."""

from pathlib import Path
from typing import Any

import libtorrent

from .process import wait_until


class LibtorrentPeer:
    """Has the pieces that are intact beside torrent_path. Like most clients, it keeps one connection per address."""

    def __init__(self, torrent_path: Path, address: str = "127.0.0.2", **settings: Any) -> None:
        self.session = libtorrent.session(
            {f"enable_{feature}": False for feature in ("dht", "lsd", "upnp", "natpmp")}
            | {"listen_interfaces": f"{address}:0", "outgoing_interfaces": address, "dht_bootstrap_nodes": ""}
            | settings
        )
        # Loopback peers would ignore the limits on slots and rates.
        classes = libtorrent.ip_filter()
        classes.add_rule("0.0.0.0", "255.255.255.255", 1 << libtorrent.session.global_peer_class_id)
        self.session.set_peer_class_filter(classes)
        info = libtorrent.torrent_info(str(torrent_path))
        self.torrent = self.session.add_torrent({"ti": info, "save_path": str(torrent_path.parent), "flags": 0})
        states = libtorrent.torrent_status
        wait_until(lambda: self.torrent.status().state in (states.seeding, states.downloading), "libtorrent's check")
        self.endpoint = (address, wait_until(self.session.listen_port, "libtorrent to listen"))


def edit_torrent(path: Path, name: str, fields: dict[str, Any], is_private: bool = False) -> Path:
    """Write the torrent at path, with fields added, to the file name beside it."""
    metainfo = libtorrent.bdecode(path.read_bytes()) | {key.encode(): value for key, value in fields.items()}
    if is_private:
        metainfo[b"info"][b"private"] = 1
    path.with_name(name).write_bytes(libtorrent.bencode(metainfo))
    return path.with_name(name)

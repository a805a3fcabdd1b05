"""Seed the content beside a torrent on loopback. Usage: libtorrent_seeder.py TORRENT_FILE PORT"""

import signal
import sys
import time
from pathlib import Path

import libtorrent


def main() -> None:
    torrent_path, port = sys.argv[1:]
    disabled = {f"enable_{feature}": False for feature in ("dht", "lsd", "upnp", "natpmp")}
    session = libtorrent.session({"listen_interfaces": f"127.0.0.1:{port}", "dht_bootstrap_nodes": "", **disabled})
    info = libtorrent.torrent_info(torrent_path)
    torrent = session.add_torrent({"ti": info, "save_path": str(Path(torrent_path).parent), "flags": 0})
    while not torrent.status().is_seeding:
        time.sleep(0.01)
    print("seeding", flush=True)
    signal.pause()


if __name__ == "__main__":
    main()

"""Torrents of several files, seeded by libtorrent."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

import libtorrent

from .environment import Environment
from .seeders import LibtorrentSeeder, find_free_port, read_torrent, run_tracker, write_torrent


@dataclass(frozen=True)
class Release:
    directory: Path
    seeder: LibtorrentSeeder
    # The .torrent file and the magnet link both name the tracker.
    torrent_path: Path
    magnet: str
    file_indexes: dict[str, int]


@contextmanager
def seed_release(environment: Environment, name: str, files: dict[str, bytes]) -> Iterator[Release]:
    """files maps paths below the torrent's directory, which is called name, to their content."""
    directory = environment.directory / f"seeder-{len(environment.processes)}" / name
    for path, content in files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(content)
    seeded_path, port = write_torrent(directory), find_free_port()
    seeder = environment.start_process(LibtorrentSeeder(seeded_path, port))
    info = libtorrent.torrent_info(str(seeded_path))
    indexes = {info.files().file_path(index).removeprefix(f"{name}/"): index for index in range(info.num_files())}
    with run_tracker("http", port) as tracker_url:
        torrent_path = directory.parent.with_suffix(".torrent")
        torrent_path.write_bytes(read_torrent(seeded_path, tracker_url))
        magnet = f"{libtorrent.make_magnet_uri(info)}&tr={quote(tracker_url)}"
        yield Release(directory, seeder, torrent_path, magnet, indexes)

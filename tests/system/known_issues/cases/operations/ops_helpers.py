"""Additions to fleet_harness.py, which is a copy of cases/operations/fleet_harness.py."""

import os

import libtorrent

from fleet_harness import WORK_DIRECTORY, make_torrent, make_video


def seed_films(seeder, count, duration_s=4):
    """Returns count torrents of one video under different names."""
    video = make_video(f"{WORK_DIRECTORY}/content/video.mkv", duration_s)
    torrents = []
    for index in range(count):
        os.link(video, path := f"{WORK_DIRECTORY}/content/Film{index}.mkv")
        info = libtorrent.torrent_info(make_torrent(path, f"film{index}"))
        seeder.session.add_torrent(
            {"ti": info, "save_path": os.path.dirname(path), "flags": libtorrent.torrent_flags.seed_mode}
        )
        torrents.append(make_torrent(path, f"film{index}", [seeder.tracker_url]))
    return torrents


def add_kept_films(host, torrents):
    films = [host.run_command("add", torrent).stdout.split()[0] for torrent in torrents]
    for film in films:
        host.wait_until_kept(film, 120)
    return films


def read_metric(host, name):
    """Returns the sum of the series whose name and labels begin with name, or None if there is none."""
    values = [
        float(line.split()[-1])
        for line in host.call_api("GET", "/metrics").body.decode().splitlines()
        if line.startswith(name)
    ]
    return sum(values) if values else None

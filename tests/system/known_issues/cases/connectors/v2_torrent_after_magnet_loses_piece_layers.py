"""A v2 film is added by magnet link, and its seeder leaves. Adding its .torrent file with a web seed does not make
it play.

The host discards the file's piece layers, so it cannot verify what the web seed sends, and fetches it again and
again. With --control the film is first added by its .torrent file instead of the magnet link.
"""

import re

from connector_lab import Host, IS_CONTROL, require_setup, run_case, start_tracker, start_web_seed


def check_case(lab):
    film_size = lab.create_film("film.mkv", 120, "6M").stat().st_size
    torrent, host = lab.create_torrent("film.mkv", "v2"), Host(lab)
    seeder = lab.start_libtorrent(torrent, bytes_per_s=500_000)
    trackers = [start_tracker(lab, [seeder.endpoint]).url]
    film_id = host.add_torrent(torrent.write_file(trackers) if IS_CONTROL else torrent.make_magnet(trackers=trackers))
    require_setup(host.wait_for_index(film_id, 60) == "ready", "the film was not indexed")
    seeder.stop_seeding()
    web_seed = start_web_seed(lab)
    require_setup(host.add_torrent(torrent.write_file(web_seeds=[web_seed.url])) == film_id, "the film id changed")
    segment = host.fetch_segment(film_id, 90, 60)[2]
    ranges = [tuple(map(int, re.findall(r"\d+", header))) for _, _, header in web_seed.requests]
    got = (
        "a segment" if isinstance(segment, bytes) else f"{segment} for 60 s, swarm state {host.last_swarm.get('state')}"
    )
    return (
        isinstance(segment, bytes),
        "a segment at 90 s from the web seed",
        (
            f"{got}, {sum(last + 1 - first for first, last in ranges) >> 20} MiB requested of a film of"
            f" {film_size >> 20} MiB"
        ),
    )


run_case(check_case)

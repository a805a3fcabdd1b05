"""One `add` of a hybrid pack, by a magnet link with only its v2 hash, adds the largest episode twice.

With --control the magnet link has both hashes.
"""

from connector_lab import Host, IS_CONTROL, require_setup, run_case


def check_case(lab):
    paths = [lab.create_film(f"Show/Show.S01E0{number}.mkv", 4 + 2 * number, seed=number) for number in (1, 2, 3)]
    torrent, host = lab.create_torrent("Show", "hybrid"), Host(lab)
    seeder = lab.start_libtorrent(torrent)
    torrent.v1_hash = torrent.v1_hash if IS_CONTROL else None
    require_setup(
        host.wait_for_index(host.add_torrent(torrent.make_magnet([seeder.endpoint])), 60) == "ready", "not indexed"
    )
    titles, expected = [film["title"] for film in host.list_films()], [path.stem.replace(".", " ") for path in paths]
    return titles == expected, expected, titles


run_case(check_case)

"""A film without peers is added again by a magnet link whose `x.pe` names a seeder. The host never dials it.

With --host-name there is one `add`, whose `x.pe` is localhost:PORT (BEP 9). With --control there is one `add`,
with a numeric `x.pe`.
"""

import sys

from connector_lab import Host, IS_CONTROL, run_case


def check_case(lab):
    lab.create_film("film.mkv", 6)
    torrent, host = lab.create_torrent("film.mkv"), Host(lab)
    seeder, has_host_name = lab.start_libtorrent(torrent, "127.0.0.1"), "--host-name" in sys.argv and not IS_CONTROL
    if not IS_CONTROL and not has_host_name:
        host.add_torrent(torrent.make_magnet())
    film_id = host.add_torrent(
        torrent.make_magnet([("localhost", seeder.endpoint[1]) if has_host_name else seeder.endpoint])
    )
    state = host.wait_for_index(film_id, 30)
    return state == "ready", "state ready", f"state {state}, indexing={host.get_film(film_id).get('indexing')}"


run_case(check_case)

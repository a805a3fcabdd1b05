"""If its first piece takes over 2 minutes, a film is never indexed: each attempt ends then and discards the partial
piece.

The piece size is 32 MiB, and a correct seeder sends 190 kB/s, which is about twice the film's bitrate. With
--control the piece size is 8 MiB.
"""

import time

from connector_lab import Host, IS_CONTROL, require_setup, run_case, start_tracker

BYTES_PER_S = 190_000


def check_case(lab):
    film = lab.create_film("film.mkv", 330, "680k").read_bytes()
    require_setup(160 * BYTES_PER_S < len(film) <= 32 << 20, f"the film has {len(film)} bytes")
    torrent, host = lab.create_torrent("film.mkv", piece_size=(8 if IS_CONTROL else 32) << 20), Host(lab)
    seeder = lab.start_libtorrent(torrent, bytes_per_s=BYTES_PER_S)
    film_id, start_time = (
        host.add_torrent(torrent.write_file([start_tracker(lab, [seeder.endpoint]).url])),
        time.monotonic(),
    )
    state = host.wait_for_index(film_id, 235)
    return (
        state == "ready",
        f"state ready once the seeder has sent at most the film's {len(film)} bytes",
        (
            f"state {state} after {time.monotonic() - start_time:.0f} s and"
            f" {seeder.handle.status().total_payload_upload} bytes,"
            f" {len(host.list_events('indexing_interrupted'))} indexing_interrupted events"
        ),
    )


run_case(check_case)

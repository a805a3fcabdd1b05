"""A peer that a tracker lists by host name (BEP 3) is dropped. --control lists its address."""

from connector_lab import Host, IS_CONTROL, run_case, start_tracker


def check_case(lab):
    lab.create_film("film.mkv", 4)
    torrent, host = lab.create_torrent("film.mkv"), Host(lab)
    seeder = lab.start_libtorrent(torrent, "127.0.0.1")
    tracker = start_tracker(
        lab, [], {"peers": [{"ip": "127.0.0.1" if IS_CONTROL else "localhost", "port": seeder.endpoint[1]}]}
    )
    state = host.wait_for_index(host.add_torrent(torrent.write_file([tracker.url])), 10)
    return state == "ready", "state ready", f"state {state} after {len(tracker.requests)} announces"


run_case(check_case)

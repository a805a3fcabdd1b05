"""While a film downloads, its file is added with --file-index too. The second film cannot fetch what the first has
kept.

With --control, --file-index names another file of the torrent.
"""

import time

from connector_lab import Host, IS_CONTROL, require_setup, run_case, start_tracker


def check_case(lab):
    lab.create_film("Film/Film.mkv", 240, "4M")
    lab.create_film("Film/Interview.mkv", 20, "4M", seed=2)
    torrent, host = lab.create_torrent("Film"), Host(lab)
    seeder = lab.start_libtorrent(torrent, bytes_per_s=1_100_000)
    torrent_path = torrent.write_file([start_tracker(lab, [seeder.endpoint]).url])
    first_id = host.add_torrent(torrent_path)
    require_setup(host.wait_for_index(first_id, 60) == "ready", "the film was not indexed")
    require_setup(isinstance(host.fetch_segment(first_id, 0, 60)[2], bytes), "the first segment was not served")
    time.sleep(8)
    second_id, start_time = host.add_torrent(torrent_path, "--file-index", int(IS_CONTROL)), time.monotonic()
    state = host.wait_for_index(second_id, 60)
    return (
        state == "ready",
        "the second film is indexed from the connected seeder",
        (
            f"state {state} after {time.monotonic() - start_time:.0f} s,"
            f" indexing={host.get_film(second_id).get('indexing')}"
        ),
    )


run_case(check_case)

"""After a release with a subtitle file is downloaded whole and kept, its tracker is told that most of it is left.

--control has no subtitle file.
"""

import json
import re
import signal
import time

from connector_lab import Host, IS_CONTROL, require_setup, run_case, start_tracker, wait_until


def check_case(lab):
    lab.create_film("release/film.mkv", 8)
    lab.write_file("release/a.nfo", b"x" * 5000)
    if not IS_CONTROL:
        lab.write_file("release/film.srt", b"1\n00:00:01,000 --> 00:00:02,000\nLine\n")
    torrent, host = lab.create_torrent("release"), Host(lab)
    seeder = lab.start_libtorrent(torrent)
    tracker = start_tracker(lab, [seeder.endpoint])
    film_id = host.add_torrent(torrent.write_file([tracker.url]))
    require_setup(host.wait_for_index(film_id) == "ready" and host.fetch_original(film_id), "the film does not play")
    require_setup(wait_until(lambda: '"kept"' in json.dumps(host.get_film(film_id))), "the film is not kept")
    time.sleep(2)
    host.stop_process(signal.SIGTERM)
    announces = [dict(re.findall(r"&(downloaded|left|event)=(\w+)", path)) for _, path, _ in tracker.requests]
    return announces[-1]["left"] == "0", "left=0 in the last announce", announces


run_case(check_case)

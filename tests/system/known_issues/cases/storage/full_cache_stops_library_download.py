"""A film that has its space must be downloaded from a working swarm, also when the cache is full.

The pieces of other films fill the cache. A viewer fetches one segment of a new film and leaves, and the operator
keeps the film. --control leaves the viewer out.
"""

import glob

from storage_lab import (
    Host,
    IS_CONTROL,
    Swarm,
    add_linked_films,
    fetch_segment,
    log_message,
    make_video,
    poll_until,
    report_result,
    sum_file_sizes,
    wait_until,
)

other_video, video = make_video("other.mkv", 40, 8_000_000), make_video("film.mkv", 60, 8_000_000, 90)
swarm = Swarm()
host = Host(settings={"store.quota_bytes": 120_000_000, "source.keep": "false"})
add_linked_films(host, swarm, other_video, range(3))
wait_until(lambda: sum_file_sizes(glob.glob(host.data_directory + "/source/*/*")) > 90_000_000)
film = host.add_film(swarm.seed_path(video).path)
if not IS_CONTROL:
    assert fetch_segment(host, film, "source", 20).status == 200
host.run_checked_command("keep", film)
poll_until(lambda: host.get_source(film)["state"] == "kept", 200, 1)
log_message(host.get_source(film))
report_result("kept", host.get_source(film)["state"])

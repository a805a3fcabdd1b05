"""A surplus copy may be deleted only if the fleet's number of whole copies remains.

A holder of a film leaves, and repair copies the film to the third host. The holder returns with one chunk
truncated to 0 bytes. The fleet reports two copies, and then loses one other disk. --control returns the holder
undamaged.
"""

import os
import time

from storage_lab import (
    IS_CONTROL,
    Swarm,
    check_segment,
    log_message,
    make_video,
    poll_until,
    report_result,
    start_fleet,
    sum_file_sizes,
    wait_until,
)

video = make_video("Film.mkv", 40, 20_000_000)
swarm = Swarm()
etcd, hosts = start_fleet(3)
film = hosts[0].add_film(swarm.seed_path(video).path)
hosts[0].wait_until_kept(film, 2)
swarm.stop()
spare, returning, other = sorted(hosts, key=lambda host: len(host.list_chunks(film)))
chunk_count = len(other.list_chunks(film))
returning.kill()
wait_until(lambda: len(spare.list_chunks(film)) == chunk_count)
other.wait_until_kept(film, 2)
if not IS_CONTROL:
    os.truncate(os.path.dirname(returning.list_chunks(film)[0]) + f"/{chunk_count - 3}.seg", 0)
returning.start()
poll_until(lambda: not spare.list_chunks(film), 15)
time.sleep(3)
log_message(
    "stored bytes of the spare, the returning and the other host:",
    [sum_file_sizes(host.list_chunks(film)) for host in (spare, returning, other)],
    other.get_source(film),
)
other.kill()
time.sleep(15)
segment = check_segment(spare, film, video, "source", 19, 20)
poll_until(lambda: spare.get_source(film).get("state") == "kept", 20)
log_message("after the loss of one disk:", spare.get_source(film))
report_result({"state": "kept", "segment": "ok"}, {"state": spare.get_source(film).get("state"), "segment": segment})

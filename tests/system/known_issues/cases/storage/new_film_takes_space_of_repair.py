"""A replaced disk must get the missing copies of kept films before films that did not fit.

The smaller host of two has room for four films. Four are kept, and eight more are `not_kept`. Its disk is
replaced by an empty one of the same size. --control leaves the eight films out.
"""

import os
import shutil
import time

from storage_lab import (
    Etcd,
    Host,
    IS_CONTROL,
    Swarm,
    add_linked_films,
    log_message,
    make_video,
    poll_until,
    report_result,
    wait_for_host_count,
    wait_until,
)

video = make_video("film.mkv", 30)
swarm, etcd = Swarm(), Etcd()
large, small = hosts = [
    Host("large", etcd),
    Host("small", etcd, {"store.quota_bytes": int(4.5 * os.path.getsize(video) / 0.7)}),
]
wait_for_host_count(hosts, 2)
films = add_linked_films(large, swarm, video, range(4))
for film in films:
    large.wait_until_kept(film, 2)
other_films = add_linked_films(large, swarm, video, range(4, 4 if IS_CONTROL else 12))
wait_until(lambda: all(large.get_source(film).get("state") == "not_kept" for film in other_films))
small.kill()
shutil.rmtree(small.data_directory)
time.sleep(15)
small.start()
time.sleep(5)
poll_until(lambda: all(large.get_source(film).get("state") == "kept" for film in films), 130, 2)
sources = [large.get_source(film) for film in films]
log_message("the films that did not fit:", [large.get_source(film)["state"] for film in other_films])
log_message({source["reason"] for source in sources})
report_result(["kept"] * 4, [source["state"] for source in sources])

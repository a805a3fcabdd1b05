"""The copies on a disk that has died must stop counting within source.check_interval_s.

One host of two has about 100 MB: twelve small films and a prepared one. Its file system then fails every read and
write with EIO. Needs root, for an ext4 image. --control leaves the preparation out.
"""

import time

from storage_lab import (
    Ext4Disk,
    IS_CONTROL,
    Swarm,
    add_linked_films,
    log_message,
    make_long_video,
    make_video,
    poll_until,
    report_result,
    start_fleet,
    sum_file_sizes,
)

video = make_video("film.mkv", 12)
swarm = Swarm()
disk = Ext4Disk("host0", 600_000_000)
etcd, hosts = start_fleet(2)
dead, *healthy = hosts
long_film = hosts[0].add_film(swarm.seed_path(make_long_video("long.mkv", 2000)).path)
films = [long_film, *add_linked_films(hosts[0], swarm, video, range(12))]
for film in films:
    hosts[0].wait_until_kept(film, 2)
if not IS_CONTROL:
    hosts[0].run_checked_command("prepare", long_film, "--rendition", "source")
# After the restart, the scrub passes the chunks within 35 s.
dead.restart()
time.sleep(40)
swarm.stop()
log_message(
    "files on the disk:",
    len(dead.list_chunks() + dead.list_segments()),
    "bytes:",
    sum_file_sizes(dead.list_chunks() + dead.list_segments()),
)
disk.shut_down()


def list_misreported_films():
    return [
        film
        for film in films
        if healthy[0].get_source(film).get("copy_count", 0) > sum(bool(host.list_chunks(film)) for host in healthy)
    ]


poll_until(lambda: not list_misreported_films(), 135, 3)
for film in list_misreported_films():
    log_message(
        film[:8],
        healthy[0].get_source(film),
        "chunk counts on the healthy hosts:",
        [len(host.list_chunks(film)) for host in healthy],
    )
log_message("problems:", sorted({problem["kind"] for problem in healthy[0].list_problems()}))
report_result({"misreported_film_count": 0}, {"misreported_film_count": len(list_misreported_films())})

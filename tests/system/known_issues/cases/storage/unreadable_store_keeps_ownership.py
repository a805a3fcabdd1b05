"""Kept films must play, and new films must be indexed, after one host's disk is damaged.

One host of three returns with one flipped bit in the inode of its `segments` directory. Needs root, for an ext4
image. --control leaves the inode intact.
"""

import time

from storage_lab import (
    Ext4Disk,
    IS_CONTROL,
    Swarm,
    add_linked_films,
    check_segment,
    log_message,
    make_video,
    report_result,
    start_fleet,
    wait_for_host_count,
)

video = make_video("film.mkv", 12)
swarm = Swarm()
disk = Ext4Disk("host0")
etcd, hosts = start_fleet(3)
damaged, _, intact = hosts
films = add_linked_films(intact, swarm, video, range(10))
for film in films:
    intact.wait_until_kept(film, 2)
damaged.stop()
if not IS_CONTROL:
    disk.damage_inodes([damaged.data_directory + "/segments"])
damaged.start()
wait_for_host_count(hosts, 3)
new_films = add_linked_films(intact, swarm, video, range(10, 18))
time.sleep(30)
results = [(intact.get_source(film).get("state"), check_segment(intact, film, video, "360p", 2, 12)) for film in films]
log_message("kept films:", results)
states = [intact.get_film(film)["state"] for film in new_films]
log_message(
    "new films:",
    states,
    "problems:",
    sorted({problem["kind"] for problem in intact.list_problems()}),
    "exit code of status:",
    intact.run_command("status").returncode,
)
report_result(
    {"unplayable_film_count": 0, "unindexed_film_count": 0},
    {
        "unplayable_film_count": sum(code != "ok" for _, code in results),
        "unindexed_film_count": states.count("indexing"),
    },
)

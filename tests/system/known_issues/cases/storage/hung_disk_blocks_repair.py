"""Repair must avoid a host whose disk hangs while other hosts have room.

In a fleet of four, each fsync() of one host blocks (strace delays it). Another host then dies, which leaves two
healthy hosts with room. --control makes fsync() fail with EIO instead.
"""

import os
import time

from storage_lab import (
    IS_CONTROL,
    Swarm,
    get_media_path,
    log_message,
    make_video,
    poll_until,
    processes,
    report_result,
    start_fleet,
    start_process,
)

video = make_video("film0.mkv", 12)
swarm = Swarm()
etcd, hosts = start_fleet(4)
films = []
for index in range(1, 17):
    os.link(video, path := get_media_path(f"film{index}.mkv"))
    films.append(hosts[0].add_film(swarm.seed_path(path).path))
for film in films:
    hosts[0].wait_until_kept(film, 2)
time.sleep(3)
swarm.stop()
hung, dead, *healthy = hosts
tracer = start_process(
    [
        "strace",
        "-f",
        "-qq",
        "-p",
        hung.process.pid,
        "-e",
        "trace=fsync",
        "-e",
        "inject=fsync:" + ("error=EIO" if IS_CONTROL else "delay_enter=1000s"),
    ],
    "strace",
)
processes.insert(0, processes.pop())
time.sleep(2)
assert tracer.poll() is None
dead.kill()
time.sleep(15)


def list_unrepaired_films():
    return [film for film in films if healthy[0].get_source(film).get("state") != "kept"]


poll_until(lambda: not list_unrepaired_films(), 220, 3)
for film in list_unrepaired_films():
    log_message(
        film[:8],
        healthy[0].get_source(film),
        "chunk counts:",
        [len(host.list_chunks(film)) for host in (hung, *healthy)],
    )
log_message("problems:", sorted({problem["kind"] for problem in healthy[0].list_problems()}))
report_result({"unrepaired_film_count": 0}, {"unrepaired_film_count": len(list_unrepaired_films())})

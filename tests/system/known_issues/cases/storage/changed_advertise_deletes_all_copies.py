"""Hosts that return under another advertised address must lose no kept film.

Two hosts of three keep 30 films; the third one's library has no room. The two are killed, and start again at once
with `--advertise localhost:PORT` in place of 127.0.0.1:PORT. Until the old leases expire, each answers under both
addresses. Mode `one` restarts only one host, and mode `sigterm` stops the hosts with SIGTERM. --control kills and
starts the hosts in the same way, with their addresses unchanged.
"""

import os
import time

from storage_lab import (
    Host,
    IS_CONTROL,
    MODES,
    Swarm,
    check_segment,
    get_media_path,
    log_message,
    make_video,
    report_result,
    start_fleet,
    wait_for_host_count,
)

video = make_video("film0.mkv", 12)
swarm = Swarm()
etcd, holders = start_fleet(2)
hosts = [*holders, Host("full", etcd, {"store.quota_bytes": 20_000_000, "store.library_fraction": 0.05})]
wait_for_host_count(hosts, 3)
films = []
for index in range(30):
    path = get_media_path(f"film{index}.mkv")
    if index:
        os.link(video, path)
    films.append(hosts[0].add_film(swarm.seed_path(path).path))
for film in films:
    hosts[0].wait_until_kept(film, 2)
chunk_count = len(hosts[0].list_chunks(films[0]))
time.sleep(3)
swarm.stop()


def count_copies():
    return [sum(len(host.list_chunks(film)) == chunk_count for host in hosts) for film in films]


log_message("copies of each film:      ", count_copies())
changed_hosts = holders[:1] if "one" in MODES else holders
for host in changed_hosts:
    host.stop() if "sigterm" in MODES else host.kill()
for host in changed_hosts:
    host.arguments = [] if IS_CONTROL else ["--advertise", f"localhost:{host.port}"]
    host.start(should_wait=False)
lowest_counts, deadline = count_copies(), time.time() + 30
while time.time() < deadline:
    lowest_counts = list(map(min, lowest_counts, count_copies()))
    time.sleep(0.05)
log_message("fewest copies within 30 s:", lowest_counts)
log_message("copies after 30 s:        ", count_copies())
lost_films = [film for film, count in zip(films, count_copies()) if count == 0]
for film in lost_films[:1]:
    log_message(
        hosts[0].get_source(film),
        "chunk counts:",
        [len(host.list_chunks(film)) for host in hosts],
        check_segment(hosts[0], film, video, "360p", 2, 10),
    )
report_result(
    {"lost_film_count": 0, "fewest_copies": 2},
    {"lost_film_count": len(lost_films), "fewest_copies": min(lowest_counts)},
)

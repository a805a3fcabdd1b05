"""A fleet of ten that starts again after a power loss must delete no copy.

All hosts are killed. Seven start at once, and the other three are still down 15 s later. --control starts all ten
at once.
"""

import os
import time

from storage_lab import IS_CONTROL, Swarm, get_media_path, log_message, make_video, report_result, start_fleet

video = make_video("film0.mkv", 12)
swarm = Swarm()
etcd, hosts = start_fleet(10, {"encoder.prestart_workers": "false"})
films = []
for index in range(1, 21):
    os.link(video, path := get_media_path(f"film{index}.mkv"))
    films.append(hosts[0].add_film(swarm.seed_path(path).path))
for film in films:
    hosts[0].wait_until_kept(film, 3)
swarm.stop()


def count_copies():
    return [sum(bool(host.list_chunks(film)) for host in hosts) for film in films]


for host in hosts:
    host.process.kill()
time.sleep(12)
first_count = 10 if IS_CONTROL else 7
for host in hosts[:first_count]:
    host.start(should_wait=False)
time.sleep(15)
counts = count_copies()
log_message("copies on the ten disks:", counts)
report_result({"fewest_copies": 3}, {"fewest_copies": min(counts)})

"""After etcd has lost its data, the hosts that know a film must keep playing it when hosts with empty disks join.

--control starts the further hosts before etcd loses its data.
"""

import os
import time

from fleet_harness import (
    Etcd,
    Host,
    IS_CONTROL,
    Seeder,
    WORK_DIRECTORY,
    compute_reference,
    describe_segment,
    make_video,
    report_result,
    start_fleet,
)

seeder, etcd = Seeder(), Etcd()
hosts = start_fleet(2, etcd_url=etcd.url)
videos = [make_video(f"{WORK_DIRECTORY}/content/Film.{index}.mkv", 6, frequency=300 + index) for index in range(12)]
films = [hosts[0].add_film(seeder.seed_content(video, f"film{index}")) for index, video in enumerate(videos)]
for film in films:
    hosts[0].wait_until_kept(film)
new_host_count = int(os.environ.get("NEW_HOST_COUNT", 3))


def start_new_hosts():
    return [Host(name=f"new{index}", etcd_url=etcd.url) for index in range(new_host_count)]


if IS_CONTROL:
    start_new_hosts()
time.sleep(2)
etcd.restart_without_data()
time.sleep(12)
if not IS_CONTROL:
    start_new_hosts()
time.sleep(12)
results = [
    describe_segment(hosts[0], film, "360p", 1, {"reference": compute_reference(video, "360p", 1)}, timeout_s=8)
    for film, video in zip(films, videos)
]
failures = [result for result in results if result != "reference"]
print(*failures, f"status exited with {hosts[0].run_command('status', check=False).returncode}", sep="\n")
report_result({"unplayable_film_count": 0}, {"unplayable_film_count": len(failures)})

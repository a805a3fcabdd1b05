"""A film whose large public torrent is left only as etcd's magnet link must be fetched from its live swarm again.

The torrent has over 64 KiB. Both hosts of the fleet return with empty disks. --control uses a torrent of under 64
KiB.
"""

import shutil
import time

from fleet_harness import (
    Etcd,
    IS_CONTROL,
    Seeder,
    WORK_DIRECTORY,
    compute_reference,
    describe_segment,
    make_video,
    poll_until,
    report_result,
    start_fleet,
)

release = f"{WORK_DIRECTORY}/content/Film.2020"
video = make_video(f"{release}/Film.2020.mkv", 12)
for index in range(1 if IS_CONTROL else 700):
    with open(f"{release}/{'n' * 100}{index}.txt", "w") as file:
        file.write("x")
seeder = Seeder()
hosts = start_fleet(2, etcd_url=Etcd().url)
film = hosts[0].add_film(seeder.seed_content(release))
hosts[0].wait_until_kept(film)
time.sleep(2)
for host in hosts:
    host.stop()
    shutil.rmtree(host.data_directory)
for host in hosts:
    host.start()
assert describe_segment(hosts[0], film, "360p", 3, {"reference": compute_reference(video, "360p", 3)}) == "reference"
poll_until(lambda: hosts[0].get_source_state(film) == "kept", 150)
source = hosts[0].get_film(film)["source"]
report_result(("kept", ""), (source["state"], source["reason"]))

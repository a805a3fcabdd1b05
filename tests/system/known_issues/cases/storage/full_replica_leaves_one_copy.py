"""Each saved segment must get two replicas while two hosts have room.

Another program has filled the file system of one host of three. A film is prepared. Needs root, for a tmpfs.
--control leaves the file system empty.
"""

import collections
import os
import subprocess

from storage_lab import (
    IS_CONTROL,
    Swarm,
    WORK_DIRECTORY,
    log_message,
    make_long_video,
    mount_points,
    poll_until,
    report_result,
    start_fleet,
)

video = make_long_video("long.mkv", 900)
swarm = Swarm()
os.mkdir(directory := WORK_DIRECTORY + "/host0")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", directory], check=True)
mount_points.append(directory)
etcd, hosts = start_fleet(3)
if not IS_CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=64k"], stderr=subprocess.DEVNULL)
film = hosts[1].add_film(swarm.seed_path(video).path)
hosts[1].run_checked_command("prepare", film, "--rendition", "source")


def count_segments_by_copy_count():
    return collections.Counter(
        collections.Counter(
            os.path.relpath(path, host.data_directory) for host in hosts for path in host.list_segments()
        ).values()
    )


poll_until(lambda: count_segments_by_copy_count()[1] == 0, 90, 1)
log_message(
    "segments by their number of copies:",
    dict(count_segments_by_copy_count()),
    "problems:",
    sorted({problem["kind"] for problem in hosts[1].list_problems()}),
)
report_result({"segments_with_one_copy": 0}, {"segments_with_one_copy": count_segments_by_copy_count()[1]})

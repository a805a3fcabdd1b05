"""A saved segment whose eviction has failed must be served again once the disk is writable.

A single host's cache has filled its file system. The data directory is read-only for 60 s while a viewer waits
for an unsaved segment. Needs root, for a tmpfs. --control leaves the directory writable.
"""

import os
import subprocess
import time

from storage_lab import (
    Host,
    IS_CONTROL,
    Swarm,
    WORK_DIRECTORY,
    check_segment,
    fetch_segment,
    log_message,
    make_video,
    mount_points,
    report_result,
)

video = make_video("Film.mkv", 100)
swarm = Swarm()
os.mkdir(directory := WORK_DIRECTORY + "/host")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=26m", "tmpfs", directory], check=True)
mount_points.append(directory)
host = Host(prefix=["setpriv", "--bounding-set=-dac_override,-dac_read_search"])
film = host.add_film(swarm.seed_path(video).path)
host.wait_until_kept(film)
host.run_checked_command("prepare", film, "--rendition", "360p")
fetch_segment(host, film, "source", 0)
time.sleep(5)
if not IS_CONTROL:
    subprocess.run(["chmod", "-R", "u-w", directory], check=True)
log_message("meanwhile:", fetch_segment(host, film, "source", 40, 60).get_code())
subprocess.run(["chmod", "-R", "u+w", directory])
time.sleep(20)
result = check_segment(host, film, video, "source", 45, 30)
time.sleep(3)
unlisted_count = len(host.list_segments()) - host.read_metrics()["playhead_store_segments"]
log_message(
    "problems:", [problem["kind"] for problem in host.list_problems()], "segment files:", len(host.list_segments())
)
report_result(
    {"unlisted_file_count": 0, "segment": "ok"}, {"unlisted_file_count": int(unlisted_count), "segment": result}
)

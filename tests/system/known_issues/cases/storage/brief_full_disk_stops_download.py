"""A film must be kept without a further command once there is room again.

Another program fills the file system for 4 s during the download. Needs root, for a tmpfs. --control leaves that
out.
"""

import os
import shutil
import subprocess
import time

from storage_lab import (
    Host,
    IS_CONTROL,
    Swarm,
    WORK_DIRECTORY,
    log_message,
    make_video,
    mount_points,
    poll_until,
    report_result,
    wait_until,
)

video = make_video("Film.mkv", 60, 8_000_000)
swarm = Swarm()
os.mkdir(directory := WORK_DIRECTORY + "/host")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory], check=True)
mount_points.append(directory)
host = Host()
film = host.add_film(swarm.seed_path(video).path)
wait_until(lambda: len(host.list_chunks()) > 5)
if not IS_CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=1M"], stderr=subprocess.DEVNULL)
    time.sleep(4)
    os.unlink(directory + "/filler")
poll_until(lambda: host.get_source(film)["state"] == "kept", 200, 1)
log_message(
    host.get_source(film),
    "free bytes:",
    shutil.disk_usage(directory).free,
    "exit code of keep:",
    host.run_command("keep", film).returncode,
)
report_result("kept", host.get_source(film)["state"])

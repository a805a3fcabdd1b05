"""A chunk that has returned an I/O error must count again once it is readable.

While a single host starts, strace makes each stat() of one chunk fail with EIO. It detaches after 5 s, and the
disk is then intact. --control makes each pread() of that chunk fail instead.
"""

import os
import signal
import subprocess
import time

from storage_lab import (
    BIN_DIRECTORY,
    Host,
    IS_CONTROL,
    Swarm,
    WORK_DIRECTORY,
    check_segment,
    log_message,
    make_video,
    poll_until,
    report_result,
)

video = make_video("Film.mkv", 20)
swarm = Swarm()
host = Host(settings={"source.check_interval_s": 10})
film = host.add_film(swarm.seed_path(video).path)
host.wait_until_kept(film)
swarm.stop()
host.stop()
calls = "pread64" if IS_CONTROL else "%%stat"
host.prefix = [
    "strace",
    "-D",
    "-I1",
    "-f",
    "-qq",
    "-o",
    WORK_DIRECTORY + "/strace.log",
    "-P",
    host.list_chunks(film)[1],
    "-e",
    f"trace={calls}",
    "-e",
    f"inject={calls}:error=EIO",
]
host.start()
time.sleep(5)
os.kill(
    int(next(line for line in open(f"/proc/{host.process.pid}/status") if line.startswith("TracerPid")).split()[1])
    or host.process.pid,
    signal.SIGTERM,
)
time.sleep(1)
error_count = open(WORK_DIRECTORY + "/strace.log").read().count("INJECTED")
assert error_count > 0
poll_until(lambda: host.get_source(film)["state"] == "kept", 60, 1)
log_message(
    f"error_count={error_count}",
    host.get_source(film),
    "verify:",
    subprocess.getoutput(f"{BIN_DIRECTORY}/playhead verify --data-dir {host.data_directory}"),
)
report_result(
    {"state": "kept", "segment": "ok"},
    {"state": host.get_source(film)["state"], "segment": check_segment(host, film, video, "source", 5, 10)},
)

"""A chunk with an I/O error must stay on disk, and count again once it is readable.

A single host keeps a film whose swarm has died. One sector in the middle of a chunk fails for one scrub pass, and
then reads again. The kernel answers pread() with the bytes before that sector. Needs root, for FUSE and an ext4
image. --control makes the chunk's first sector fail instead, for which pread() returns EIO.
"""

import fcntl
import os
import struct
import subprocess
import sys
import time

from storage_lab import (
    Ext4Disk,
    Host,
    IS_CONTROL,
    Swarm,
    WORK_DIRECTORY,
    log_message,
    make_video,
    mount_points,
    poll_until,
    report_result,
    start_process,
    wait_until,
)

FIBMAP, BLOCK_SIZE = 1, 4096
bad_offset_path = WORK_DIRECTORY + "/bad_offset"


class FaultyDisk(Ext4Disk):
    def mount(self):
        open(faulty_image := self.image + ".faulty", "w").close()
        start_process(
            [
                sys.executable,
                os.path.join(os.path.dirname(__file__), "faulty_image.py"),
                self.image,
                faulty_image,
                bad_offset_path,
            ],
            "fuse",
        )
        wait_until(lambda: "mounted" in open(WORK_DIRECTORY + "/fuse.log").read(), 10)
        mount_points.insert(0, faulty_image)
        subprocess.run(["mount", "-t", "ext4", "-o", "loop", faulty_image, self.mount_point], check=True)


video = make_video("Film.mkv", 20)
swarm, disk = Swarm(), FaultyDisk("host")
host = Host(settings={"source.check_interval_s": 10})
film = host.add_film(swarm.seed_path(video).path)
host.wait_until_kept(film)
swarm.stop()
chunk = host.list_chunks(film)[1]
with open(chunk, "rb") as file:
    (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", 0 if IS_CONTROL else 200)))
    with open(bad_offset_path, "w") as bad_offset:
        bad_offset.write(str(block * BLOCK_SIZE))
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
assert (
    "Input/output error"
    in subprocess.run(
        ["cat", chunk], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, env={**os.environ, "LC_ALL": "C"}
    ).stderr
)
event = wait_until(lambda: host.read_events("source_chunk_removed") + host.read_events("source_chunk_unreadable"))[0]
log_message(event["event"], event.get("reason", ""))
os.unlink(bad_offset_path)
time.sleep(3)
poll_until(lambda: host.get_source(film)["state"] == "kept", 30, 1)
log_message(host.get_source(film))
report_result(
    {"has_chunk_file": True, "state": "kept"},
    {"has_chunk_file": os.path.exists(chunk), "state": host.get_source(film)["state"]},
)

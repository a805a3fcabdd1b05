"""No message to a viewer may hold a server's path. It mounts a tmpfs, so it needs root.

The data directory's file system becomes read-only, and a viewer deletes a link. --control leaves it writable.
"""

import os
import subprocess

from access_lab import (
    Host,
    IS_CONTROL,
    WORK_DIRECTORY,
    cleanup_callbacks,
    make_film,
    report_result,
    send_request,
    serve_film,
    wait_until,
)

mount_point = WORK_DIRECTORY + "/disk"
os.mkdir(mount_point)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", mount_point], check=True)
cleanup_callbacks.append(lambda: subprocess.run(["umount", "-l", mount_point]))
host = Host(data_directory=mount_point + "/data")
film_id = host.add_film(serve_film(make_film(20)).torrent_path)
base_url = host.open_viewing(host.create_token("viewer"), film_id, plain=True)["base_urls"][0]
if not IS_CONTROL:
    wait_until(lambda: subprocess.run(["mount", "-o", "remount,ro", mount_point], capture_output=True).returncode == 0)
reply = send_request("DELETE", base_url)
report_result(
    mount_point.encode() not in reply.body,
    "a reply without the data directory's path",
    f"{reply.status} {reply.body.decode()}",
)

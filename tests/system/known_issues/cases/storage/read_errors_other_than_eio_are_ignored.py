"""A stored file that cannot be read must count as missing, and be copied again.

On one host of two, one chunk and one saved segment lose their read permission, as after a restore by another
user. --control flips a bit in the content of the two files instead.
"""

import os
import time

from storage_lab import (
    Etcd,
    Host,
    IS_CONTROL,
    Swarm,
    check_segment,
    flip_bit,
    log_message,
    make_video,
    report_result,
    send_request,
    wait_for_host_count,
    wait_until,
)

video = make_video("Film.mkv", 20)
swarm, etcd = Swarm(), Etcd()
prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.getuid() == 0 else []
damaged, intact = hosts = [
    Host(f"host{index}", etcd, {"source.check_interval_s": 10}, prefix=prefix) for index in range(2)
]
wait_for_host_count(hosts, 2)
film = intact.add_film(swarm.seed_path(video).path)
intact.wait_until_kept(film, 2)
intact.run_checked_command("prepare", film, "--rendition", "360p")
wait_until(lambda: all(len(host.list_segments(film, "360p")) == 11 for host in hosts))
swarm.stop()
damaged.stop()
paths = [
    damaged.list_chunks(film)[1],
    next(path for path in damaged.list_segments(film, "360p") if path.endswith("/3.seg")),
]
for path in paths:
    flip_bit(path) if IS_CONTROL else os.chmod(path, 0)
damaged.start()
time.sleep(45)
log_message(intact.get_source(film), "problems:", intact.list_problems())
log_message("last warning:", [event["message"][-60:] for event in damaged.read_events("store_operation_failed")][-1:])
is_repaired = all(
    os.stat(path).st_mode & 0o400 and open(path, "rb").read() == open(path.replace("/host0/", "/host1/"), "rb").read()
    for path in paths
)


def open_viewing_on_damaged_host():
    viewing = damaged.call_admin(
        "POST", "/v1/viewings", {"film_id": film, "position_s": 6.5, "rendition": "360p"}
    ).parse_json()
    return next((url for url in viewing["base_urls"] if url.startswith(damaged.url)), None)


base_url = wait_until(open_viewing_on_damaged_host, 10)
reply = send_request("GET", base_url + "/360p/3.m4s?generation=1")
send_request("DELETE", base_url)
log_message("the saved segment, from the damaged host:", reply.status, reply.body[:200] if reply.status != 200 else "")
intact.kill()
time.sleep(15)
log_message("after the other host's loss:", damaged.get_source(film))
report_result(
    {"is_repaired": True, "saved_segment": "ok", "after_other_disk_is_lost": "ok"},
    {
        "is_repaired": is_repaired,
        "saved_segment": reply.get_code(),
        "after_other_disk_is_lost": check_segment(damaged, film, video, "source", 5, 15),
    },
)

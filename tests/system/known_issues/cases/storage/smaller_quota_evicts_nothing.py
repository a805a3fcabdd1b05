"""When store.quota_bytes shrinks, the cache must give way.

A host with a released film of 20 MB and a kept film of 4 MB restarts with a quota of 10 MB. Mode `below_library`
uses 4 MB, which is less than the library. --control has a viewer request one unsaved segment.
"""

import time

from storage_lab import (
    Host,
    IS_CONTROL,
    MODES,
    Swarm,
    check_segment,
    log_message,
    make_video,
    poll_until,
    report_result,
    sum_file_sizes,
)

paths = [make_video("released.mkv", 40, 4_000_000), make_video("kept.mkv", 30, hue=90)]
swarm = Swarm()
host = Host()
released, kept = [host.add_film(swarm.seed_path(path).path) for path in paths]
for film in (released, kept):
    host.wait_until_kept(film)
time.sleep(3)
host.run_checked_command("release", released)
quota_bytes = host.settings["store.quota_bytes"] = 4_000_000 if "below_library" in MODES else 10_000_000
host.restart()
time.sleep(3)
if IS_CONTROL or "below_library" in MODES:
    log_message("segment:", check_segment(host, kept, paths[1], "360p", 14, 10))
limit_bytes = max(quota_bytes, sum_file_sizes(host.list_chunks(kept)) + 1_000_000)
poll_until(lambda: sum_file_sizes(host.list_chunks() + host.list_segments()) <= limit_bytes, 140, 1)
used_bytes = sum_file_sizes(host.list_chunks() + host.list_segments())
log_message(
    f"used_bytes={used_bytes} quota_bytes={quota_bytes} released_bytes={sum_file_sizes(host.list_chunks(released))}"
)
report_result({"is_within_quota": True}, {"is_within_quota": used_bytes <= limit_bytes})

"""The library must stay within store.library_fraction, and kept films must play, after a restart.

Film A is released to make room for B. `keep A` then fails, because A does not fit. The host restarts. --control
leaves the restart out.
"""

import time

from storage_lab import Host, IS_CONTROL, Swarm, check_segment, log_message, make_video, report_result, sum_file_sizes

paths = [make_video(f"{name}.mkv", 40, 4_000_000, hue) for name, hue in (("A", 0), ("B", 90))]
quota_bytes = sum_file_sizes(paths) + 6_000_000
swarm = Swarm()
host = Host(settings={"store.quota_bytes": quota_bytes})
first = host.add_film(swarm.seed_path(paths[0]).path)
host.wait_until_kept(first)
host.run_checked_command("release", first)
second = host.add_film(swarm.seed_path(paths[1]).path)
host.wait_until_kept(second)
result = host.run_command("keep", first)
log_message("keep A: exit code", result.returncode, result.stderr.strip(), "chunks of A:", len(host.list_chunks(first)))
assert result.returncode == 1
if not IS_CONTROL:
    host.restart()
time.sleep(25)
metrics = host.read_metrics()
library_bytes, limit_bytes = metrics["playhead_store_library_bytes"], metrics["playhead_store_library_limit_bytes"]
log_message(
    f"library_bytes={library_bytes:.0f} limit_bytes={limit_bytes:.0f} quota_bytes={quota_bytes}",
    host.get_source(first),
    host.get_source(second),
)
segment = check_segment(host, second, paths[1], "source", 8, 20)
log_message("problems:", [problem["kind"] for problem in host.list_problems()])
report_result(
    {"is_within_limit": True, "segment_of_B": "ok"},
    {"is_within_limit": library_bytes <= limit_bytes, "segment_of_B": segment},
)

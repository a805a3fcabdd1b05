"""Source pieces that no viewer is before must be evicted ahead of prepared segments.

Film A is kept and prepared. Film B does not fit into the library, and is prepared while nobody watches. The
segments of both take under a third of the quota. --control uses a quota that also holds all pieces of B.
"""

import glob

from storage_lab import Host, IS_CONTROL, Swarm, log_message, make_video, report_result, sum_file_sizes, wait_until

paths = [make_video("A.mkv", 30), make_video("B.mkv", 60, 8_000_000, 90)]
swarm = Swarm()
host = Host(settings={"store.quota_bytes": 85_000_000 if IS_CONTROL else 50_000_000})
first = host.add_film(swarm.seed_path(paths[0]).path)
host.wait_until_kept(first)
host.run_checked_command("prepare", first, "--rendition", "360p")
segment_count = len(host.list_segments(first, "360p")) - 1
second = host.add_film(swarm.seed_path(paths[1]).path)
wait_until(lambda: host.get_source(second)["state"] == "not_kept")
result = host.run_command("prepare", second, "--rendition", "360p")
log_message(result.stderr.splitlines()[-1])
log_message(
    "bytes of pieces:",
    sum_file_sizes(glob.glob(host.data_directory + "/source/*/*")),
    "bytes of segments:",
    sum_file_sizes(host.list_segments()),
)
report_result(
    {"segments_of_A": segment_count, "exit_code_of_prepare_B": 0},
    {"segments_of_A": len(host.list_segments(first, "360p")) - 1, "exit_code_of_prepare_B": result.returncode},
)

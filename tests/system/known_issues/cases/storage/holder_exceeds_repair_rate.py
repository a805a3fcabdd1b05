"""A host must send copies of kept films at no more than cluster.repair_bytes_per_second.

Five hosts join a fleet of one that keeps 18 films. --control adds one host that is of another encoder profile,
and so owns no film.
"""

import os
import time

from storage_lab import (
    Host,
    IS_CONTROL,
    Swarm,
    add_linked_films,
    log_message,
    make_video,
    report_result,
    start_fleet,
    sum_file_sizes,
)

RATE = 2_000_000
settings = {"cluster.repair_bytes_per_second": RATE, "encoder.prestart_workers": "false"}
swarm = Swarm()
etcd, (holder,) = start_fleet(1, settings)
for film in add_linked_films(holder, swarm, make_video("film.mkv", 40, 4_000_000), range(18)):
    holder.wait_until_kept(film)
swarm.stop()
hosts = [
    Host(f"new{index}", etcd, settings, ["--encoder", "simulated"] if IS_CONTROL else [])
    for index in range(1 if IS_CONTROL else 5)
]


def measure_copied_bytes():
    """Counts each chunk once, because only its first copy is certain to come from the holder."""
    return sum(
        {
            os.path.relpath(path, host.data_directory): sum_file_sizes([path])
            for host in hosts
            for path in host.list_chunks()
        }.values()
    )


time.sleep(2)
start_bytes, start_time = measure_copied_bytes(), time.time()
time.sleep(8)
rate = (measure_copied_bytes() - start_bytes) / (time.time() - start_time)
log_message(f"the holder sent {rate:.0f} bytes/s with a limit of {RATE}")
report_result({"is_within_rate": True}, {"is_within_rate": rate < 1.25 * RATE})

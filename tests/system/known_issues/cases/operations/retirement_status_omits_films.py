"""Storage.md says "stop one at a time, and wait until `playhead status` shows no degraded film before the next".

Four hosts keep one film. Its owner gets SIGTERM; once `status` shows no degraded film, its other holder does too.
--control waits 4 s before the first `status`.
"""

import os
import time

from fleet_harness import Etcd, IS_CONTROL, Seeder, report_result, start_fleet
from ops_helpers import add_kept_films, read_metric, seed_films

seeder, etcd = Seeder(), Etcd()
hosts = start_fleet(4, "--set", "cluster.repair_bytes_per_second=1000000", etcd_url=etcd.url)
[film] = add_kept_films(hosts[0], seed_films(seeder, 1, 60))
seeder.stop()
time.sleep(3)
holders = sorted(
    (host for host in hosts if read_metric(host, "playhead_store_source_chunk_bytes")),
    key=lambda host: -read_metric(host, "playhead_library_films{"),
)
assert len(holders) == 2
survivor = next(host for host in hosts if host not in holders)
for holder in holders:
    holder.stop()
    time.sleep(4 if IS_CONTROL else float(os.environ.get("DELAY_S", 0)))
    while "degraded" in (status := survivor.run_command("status", check=False)).stderr:
        time.sleep(0.5)
    print(f"{holder.name} has exited; status exits with {status.returncode}: {status.stderr.strip()}")
time.sleep(5)
source = survivor.get_film(film)["source"]
print(source)
report_result({"state": "kept", "copy_count": 2}, {name: source[name] for name in ("state", "copy_count")})

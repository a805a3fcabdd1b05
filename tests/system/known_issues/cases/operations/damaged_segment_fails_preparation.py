"""A segment that is damaged during a preparation must be made again; `disk_full` is only for a film that does not
fit.

source.check_interval_s = 5 starts the scrub's passes sooner than the default of 120 s. --control damages nothing.
"""

import os

from fleet_harness import (
    BIN_DIR,
    Host,
    IS_CONTROL,
    SIMULATED_ENCODER,
    WORK_DIRECTORY,
    report_result,
    start_process,
    wait_until,
)

torrent = f"{WORK_DIRECTORY}/film.torrent"
start_process(
    [
        f"{BIN_DIR}/playhead-sim",
        "swarm",
        "--synthetic",
        "--duration-s",
        500,
        "--size-bytes",
        10_000_000,
        "--corrupt-fraction",
        0,
        "--seeder-fraction",
        1,
        "--peers",
        4,
        "--throughput-ratio",
        200,
        "--bind",
        "127.1.13.2",
        "--torrent-out",
        torrent,
    ],
    "swarm",
)
wait_until(lambda: os.path.exists(torrent))
host = Host(*SIMULATED_ENCODER, "--set", "encoder.simulated_cost=sleep", "--set", "source.check_interval_s=5")
film = host.add_film(torrent)
host.run_command("prepare", film, "--rendition", "480p", "--detach")
(name,) = wait_until(lambda: [name for name in host.list_files("segments") if name.endswith("480p/3.seg")])
if not IS_CONTROL:
    with open(f"{host.data_directory}/segments/{name}", "r+b") as file:
        file.seek(100)
        file.write(b"XXXX")
result = host.run_command("prepare", film, "--rendition", "480p", check=False, timeout_s=240)
print(result.stderr.splitlines()[-1])
report_result({"exit_code": 0}, {"exit_code": result.returncode})

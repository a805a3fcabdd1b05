"""`add` with an expired admin token must exit with 4, also if the torrent has over 64 KiB. --control uses a small
torrent.
"""

import os

import libtorrent

from fleet_harness import Host, IS_CONTROL, SIMULATED_ENCODER, WORK_DIRECTORY, report_result, wait_until

piece_count = 10 if IS_CONTROL else 4000
with open(f"{WORK_DIRECTORY}/film.torrent", "wb") as file:
    file.write(
        libtorrent.bencode(
            {
                "info": {
                    "name": "Film.mkv",
                    "piece length": 1 << 20,
                    "length": piece_count << 20,
                    "pieces": os.urandom(20 * piece_count),
                }
            }
        )
    )
host = Host(*SIMULATED_ENCODER)
host.admin_token = host.create_token("admin", "--lifetime-s", "1")
wait_until(lambda: host.run_command("list", check=False).returncode == 4)
result = host.run_command("add", file.name, check=False)
print(result.stderr.strip())
report_result({"exit_code": 4}, {"exit_code": result.returncode})

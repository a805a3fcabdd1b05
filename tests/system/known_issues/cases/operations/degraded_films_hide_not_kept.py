"""`status` must report each kind of problem. Twenty degraded films on one owner hide its film_not_kept.

--control has 5 degraded films in place of 20.
"""

import signal

from fleet_harness import Etcd, IS_CONTROL, Seeder, WORK_DIRECTORY, make_video, report_result, start_fleet, wait_until
from ops_helpers import add_kept_films, seed_films

seeder, etcd = Seeder(), Etcd()
hosts = start_fleet(
    2,
    "--set",
    "store.quota_bytes=100000000",
    "--set",
    "store.library_fraction=0.15",
    "--set",
    "cluster.lease_s=3",
    etcd_url=etcd.url,
)
films = add_kept_films(hosts[0], seed_films(seeder, 5 if IS_CONTROL else 20, 2))
large_film = hosts[0].add_film(
    seeder.seed_content(
        make_video(
            f"{WORK_DIRECTORY}/content/Large.mkv", 30, arguments=["-c:v", "libx264", "-preset", "ultrafast", "-qp", "1"]
        ),
        "large",
    )
)
wait_until(lambda: "film_not_kept" in hosts[0].run_command("status", check=False).stderr)
hosts[1].stop(signal.SIGKILL)


def get_counts():
    return hosts[0].call_api("GET", "/v1/health").parse_json()["counts"]


wait_until(lambda: (counts := get_counts())["film_degraded"] == len(films) and counts["film_not_kept"] == 1)
status = hosts[0].run_command("status", check=False).stderr
print(status)
report_result({"status_names_film_not_kept": True}, {"status_names_film_not_kept": "film_not_kept" in status})

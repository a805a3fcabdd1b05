"""A kept film that no disk has any more must be `incomplete`, and `status` must exit with 1.

Both hosts of the fleet return with empty disks after the swarm has died. The torrent is private; --control uses a
public one.
"""

import shutil
import time

from fleet_harness import Etcd, IS_CONTROL, Seeder, WORK_DIRECTORY, make_video, poll_until, report_result, start_fleet

seeder = Seeder()
hosts = start_fleet(2, etcd_url=Etcd().url)
film = hosts[0].add_film(
    seeder.seed_content(make_video(f"{WORK_DIRECTORY}/content/Film.2020.mkv", 8), is_private=not IS_CONTROL)
)
hosts[0].wait_until_kept(film)
seeder.stop()
time.sleep(2)
with open(f"{WORK_DIRECTORY}/catalogue.jsonl", "w") as file:
    file.write(hosts[0].run_command("catalogue", "export").stdout)
for host in hosts:
    host.stop()
    shutil.rmtree(host.data_directory)
for host in hosts:
    host.start()
print(hosts[0].run_command("catalogue", "restore", file.name).stdout.strip())
poll_until(lambda: hosts[0].get_source_state(film) == "incomplete", 130)
time.sleep(2)
print("torrent files after the restore:", sum(len(host.list_files("torrents")) for host in hosts))
report_result(
    {"source": "incomplete", "status_exit_code": 1},
    {
        "source": hosts[0].get_source_state(film),
        "status_exit_code": hosts[0].run_command("status", check=False).returncode,
    },
)

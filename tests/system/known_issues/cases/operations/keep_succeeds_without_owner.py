"""`keep` must not exit with 0 for a film that does not fit, also while the film's owner is paused. --control pauses
no host.
"""

import signal
import time

from fleet_harness import Etcd, IS_CONTROL, Seeder, WORK_DIRECTORY, make_video, report_result, start_fleet, wait_until

seeder = Seeder()
hosts = start_fleet(3, "--set", "store.quota_bytes=10000000", etcd_url=Etcd().url)
film = hosts[0].add_film(seeder.seed_content(make_video(f"{WORK_DIRECTORY}/content/Film.2020.mkv", 90)))
wait_until(lambda: hosts[0].get_source_state(film) == "not_kept")
exit_codes = []
for index, host in enumerate(hosts):
    if not IS_CONTROL:
        host.process.send_signal(signal.SIGSTOP)
    exit_codes.append(hosts[index - 1].run_command("keep", film, check=False).returncode)
    host.process.send_signal(signal.SIGCONT)
    time.sleep(4)
print("exit codes:", exit_codes, "state:", hosts[0].get_source_state(film))
report_result({"success_count": 0}, {"success_count": exit_codes.count(0)})

"""One killed remux worker makes the host refuse the film's held `source` requests with encoder_failed, at the first
failure.

The workers are stopped for 0.5 s so that the kill finds one in its job. --control does the same to a 360p
viewing's encoders.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from fleet_lab import Viewing, run_case, run_command


def check_first_failure(lab, is_control):
    lab.start_fleet(1)
    host, (rendition, pool_name) = lab.hosts[0], ("360p", "encode") if is_control else ("source", "remux")
    film_id = lab.add_real_film(duration_s=200)
    time.sleep(2)
    children = run_command("ps", "-o", "pid=,args=", "--ppid", host.process.pid).splitlines()
    pids = [int(line.split()[0]) for line in children if line.split()[2] == pool_name]
    assert pids
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    viewing = Viewing(host, film_id, rendition, 100)
    with ThreadPoolExecutor(1) as pool:
        held = pool.submit(viewing.get_segment, viewing.find_segment(100))
        time.sleep(0.5)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        reply = held.result()
    return reply.status == 200, "200 after one worker failure", f"{reply.status} {reply.code}"


run_case(check_first_failure)

"""A segment on which the transcoder always crashes must end in `source_damaged`, so that the run passes over it.

No crashing input is known, so the worker gets SIGSEGV whenever it logs `segment_begun` for index 3. --control: it
gets the signal only the first time.
"""

import json
import os
import signal
import subprocess
import sys
import time

from harness import Host, IS_CONTROL, Viewing, WORK_DIRECTORY, run_in_thread, start_swarm, wait_until

source = WORK_DIRECTORY + "/film.mkv"
subprocess.run(
    "ffmpeg -v error -f lavfi -i testsrc2=s=1920x1080:r=24:d=16 "
    "-threads 4 -c:v libx264 -preset ultrafast -g 48 -b:v 2M".split() + [source],
    check=True,
)
host = Host("--set", "log_level=debug")
film = host.add_film(start_swarm("film", source, "--corrupt-fraction", 0, throughput_ratio=30))
wait_until(lambda: b'"kept"' in host.call_admin("GET", f"/v1/films/{film}").body, 60)
crashed_pids = []


def crash_workers():
    with open(WORK_DIRECTORY + "/host.log") as log:
        while not (IS_CONTROL and crashed_pids):
            if not (line := log.readline()):
                time.sleep(0.005)
            elif '"segment_begun"' in line and (event := json.loads(line))["index"] == 3:
                time.sleep(0.05)
                os.kill(event["pid"], signal.SIGSEGV)
                crashed_pids.append(event["pid"])


run_in_thread(crash_workers)
viewing = Viewing(host, host.create_token("viewer"), film, 0, "1080p")
reply, elapsed_s, refusals = viewing.wait_for_segment(3, 45)
print(
    f"expected: segment 3 or source_damaged, and segment 4; got: {reply.code} after {elapsed_s} s and"
    f" {len(crashed_pids)} crashes, segment 4: {viewing.get_segment(4).code}"
)
sys.exit(reply.status == 503)

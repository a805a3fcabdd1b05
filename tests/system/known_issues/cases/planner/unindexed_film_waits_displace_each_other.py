"""Simultaneous waits in an MPEG-TS film with a healthy swarm must not cancel each other's jobs in a loop.

Eight members open a film at eight unfetched positions, with a swarm at 12 times its bitrate. --control: the same
film as Matroska, which has an index.
"""

import subprocess
import sys
import time

from harness import Host, IS_CONTROL, Player, WORK_DIRECTORY, read_metric, start_swarm

clip, source = WORK_DIRECTORY + "/clip.mkv", WORK_DIRECTORY + ("/film.mkv" if IS_CONTROL else "/film.ts")
subprocess.run(
    "ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=12:d=100 -threads 3 -c:v libx264 -preset ultrafast -g 24 -b:v"
    " 600k".split() + [clip],
    check=True,
)
subprocess.run(["ffmpeg", "-v", "error", "-stream_loop", "29", "-i", clip, "-c", "copy", source], check=True)
host = Host("--set", "encoder.cores=4")
film = host.add_film(
    start_swarm(
        "film", source, "--corrupt-fraction", 0, "--seeder-fraction", 1, "--piece-bytes", 262144, throughput_ratio=12
    )
)
players = [Player(host, f"member{index}", film, 900 + 250 * index, "360p") for index in range(8)]
time.sleep(60)
waits_s = [player.first_segment_s for player in players]
cancelled_count = read_metric(host, 'encoder_jobs_total{outcome="cancelled"')
print(
    f"expected: few cancelled jobs; got: cancelled_count={cancelled_count:.0f} in 60 s, first_segment_s={waits_s}, "
    f"stalled_s={[player.get_stalled_s() for player in players]}, wait_starved={len(host.read_events('wait_starved'))}"
)
sys.exit(cancelled_count > 70)

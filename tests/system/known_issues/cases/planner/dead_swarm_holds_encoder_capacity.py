"""Viewers who wait for a dead swarm must not hold the encoders that a kept film needs.

Three members wait at three positions of a film whose swarm has ended. A fourth member opens a film that is wholly
on disk. --control: the three members close their viewings first.
"""

import sys
import time

from harness import (
    Host,
    IS_CONTROL,
    Player,
    SLEEPING_ENCODER,
    processes,
    read_metric,
    start_synthetic_swarm,
    wait_until,
)

host = Host(*SLEEPING_ENCODER)
kept_film = host.add_film(start_synthetic_swarm("kept", 1800, 20_000_000, 1, throughput_ratio=500))
wait_until(lambda: b'"kept"' in host.call_admin("GET", f"/v1/films/{kept_film}").body, 90)
dead_torrent = start_synthetic_swarm("dead", 7200, 600_000_000, 2, throughput_ratio=8)
dead_swarm = processes[-1]
dead_film = host.add_film(dead_torrent)
dead_swarm.kill()
blocked = [
    Player(host, f"blocked{index}", dead_film, position_s, "1080p")
    for index, position_s in enumerate((1111, 3333, 5555))
]
time.sleep(20)
for player in blocked:
    print("blocked:", player.describe_progress())
    if IS_CONTROL:
        player.close()
time.sleep(1)
saved_before = read_metric(host, 'encoder_jobs_total{outcome="saved"')
player = Player(host, "healthy", kept_film, 0, "720p")
time.sleep(60)
print("healthy:", player.describe_progress(), player.last_refusal)
saved_count = read_metric(host, 'encoder_jobs_total{outcome="saved"') - saved_before
print(
    f"expected: a segment of the kept film within 4 s; got: first_segment_s={player.first_segment_s} in 60 s,"
    f" refusals={player.refusals}, committed_cores={read_metric(host, 'committed_cores'):.1f}, segments encoded by the"
    f" host meanwhile={saved_count:.0f}"
)
sys.exit((player.first_segment_s or 60) > 15)

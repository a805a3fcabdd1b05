"""An idle host must admit a run, also while other viewers wait for a film that no host can encode.

A film is added, its swarm ends, and the host restarts with another encoder profile, as after an upgrade. The film
cannot move to the new profile, so its three viewers are refused. A fourth member then opens a kept film of the
host's own profile. --control: the three members close their viewings first.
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
old_torrent = start_synthetic_swarm("old", 7200, 600_000_000, 2, throughput_ratio=8)
old_swarm = processes[-1]
old_film = host.add_film(old_torrent)
old_swarm.kill()
host.process.terminate()
host.process.wait(30)
host.arguments = [argument.replace("divisor=20", "divisor=21") for argument in host.arguments]
host.start()
kept_film = host.add_film(start_synthetic_swarm("kept", 1800, 20_000_000, 1, throughput_ratio=500))
wait_until(lambda: b'"kept"' in host.call_admin("GET", f"/v1/films/{kept_film}").body, 90)
blocked = [
    Player(host, f"blocked{index}", old_film, position_s, "1080p")
    for index, position_s in enumerate((1111, 3333, 5555))
]
time.sleep(12)
for player in blocked:
    print("blocked:", player.describe_progress(), player.last_refusal)
    if IS_CONTROL:
        player.close()
time.sleep(2)
player = Player(host, "healthy", kept_film, 0, "720p")
time.sleep(60)
print("healthy:", player.describe_progress(), player.last_refusal)
print(
    f"expected: a segment of the kept film within 4 s; got: first_segment_s={player.first_segment_s} in 60 s,"
    f" refusals={player.refusals}, active_runs={read_metric(host, 'active_runs'):.0f},"
    f" committed_cores={read_metric(host, 'committed_cores'):.1f}"
)
sys.exit((player.first_segment_s or 60) > 15)

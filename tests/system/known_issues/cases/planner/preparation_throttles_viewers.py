"""`playhead prepare` must use only spare capacity.

Viewers of one member (a club's shared token) play without a refusal at 86% of a host's cores. The operator
prepares another film. --control: no preparation.
"""

import sys
import time

from harness import Host, IS_CONTROL, Player, SLEEPING_ENCODER, read_metric, start_synthetic_swarm

host = Host(*SLEEPING_ENCODER)
watched_film, prepared_film = (
    host.add_film(start_synthetic_swarm(f"film{seed}", 3600, 30_000_000, seed, throughput_ratio=900)) for seed in (1, 2)
)
time.sleep(6)
players = []
for index, rendition in enumerate(["1080p", "1080p", "720p"] + ["360p"] * 6):
    if read_metric(host, "committed_cores") > 0.85 * read_metric(host, "available_cores"):
        break
    players.append(Player(host, "club", watched_film, 400 * index, rendition))
    time.sleep(12)
time.sleep(30)
print(f"committed_cores={read_metric(host, 'committed_cores'):.2f}", [player.describe_progress() for player in players])
assert not host.read_events("run_throttled"), "a run was throttled before the preparation"
initial_stalled_s = sum(player.get_stalled_s() for player in players)
for player in players:
    player.refusals.clear()
if not IS_CONTROL:
    assert host.run_command("prepare", prepared_film, "--detach").returncode == 0
time.sleep(110)
for player in players:
    print(player.viewing.rendition, player.describe_progress())
stalled_s = sum(player.get_stalled_s() for player in players) - initial_stalled_s
throttled_count = len(host.read_events("run_throttled"))
print(
    f"expected: no viewer is throttled; got: run_throttled={throttled_count}, stalled_s={stalled_s:.0f}, "
    f"over_capacity={sum(player.refusals.get('over_capacity', 0) for player in players)}"
)
sys.exit(throttled_count > 0)

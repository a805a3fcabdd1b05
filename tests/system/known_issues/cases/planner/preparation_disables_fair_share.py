"""One member's viewings must yield to another member's only viewing, also while their film is being prepared.

--control: no preparation.
"""

import sys
import time

from harness import Host, IS_CONTROL, Player, SLEEPING_ENCODER, start_synthetic_swarm

host = Host(*SLEEPING_ENCODER)
film_a, film_b = (
    host.add_film(start_synthetic_swarm(f"film{seed}", 3600, 30_000_000, seed, throughput_ratio=900)) for seed in (1, 2)
)
time.sleep(6)
if not IS_CONTROL:
    assert host.run_command("prepare", film_a, "--detach").returncode == 0
    time.sleep(3)
greedy = []
for index in range(1, 4):
    greedy.append(Player(host, "greedy", film_a, 800 * index, "1080p"))
    time.sleep(4)
assert all(player.segment_count for player in greedy), "a viewing of the first member was not admitted"
player = Player(host, "other", film_b, 0, "720p")
time.sleep(60)
print("greedy:", [viewer.describe_progress() for viewer in greedy])
print(
    "expected: the other member's only viewing is admitted within 3 s; got:"
    f" first_segment_s={player.first_segment_s} in 60 s, refusals={player.refusals}"
)
sys.exit((player.first_segment_s or 60) > 10)

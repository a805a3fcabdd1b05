"""A member's only viewing at normal speed must not yield to new viewings.

Three members play 1080p, which leaves no room for a new viewing above 360p. Another film is being prepared. New
members open it at the first unsaved segments of its preparation's runs, which already have a host. --control: no
preparation, so the new members are refused.
"""

import sys
import time

from harness import Host, IS_CONTROL, Player, SLEEPING_ENCODER, start_synthetic_swarm

host = Host(*SLEEPING_ENCODER)
films = [
    host.add_film(start_synthetic_swarm(f"film{seed}", 3600, 30_000_000, seed, throughput_ratio=900))
    for seed in (1, 2, 3)
]
time.sleep(6)
for film in () if IS_CONTROL else films[1:]:
    assert host.run_command("prepare", film, "--detach").returncode == 0
time.sleep(1)
established = []
for index in range(3):
    established.append(Player(host, f"established{index}", films[0], 800 * index, "1080p"))
    time.sleep(5)
time.sleep(15)
assert all(player.segment_count for player in established) and not host.read_events("run_throttled")
newcomers = [
    Player(host, f"new-{film}-{rendition}", film, 0, rendition) for film in films[1:] for rendition in ("720p", "480p")
]
time.sleep(100)
for player in established + newcomers:
    print(player.viewing.rendition, player.describe_progress())
refusal_count = sum(player.refusals.get("over_capacity", 0) for player in established)
print(
    "expected: the established viewers play on; got: their"
    f" stalled_s={[player.get_stalled_s() for player in established]}, over_capacity={refusal_count}; the new viewers'"
    f" segment_count={[player.segment_count for player in newcomers]}"
)
sys.exit(refusal_count > 0)

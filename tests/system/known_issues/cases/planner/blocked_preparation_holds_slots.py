"""A preparation whose swarm has ended must not keep the slots from a playing viewer.

A kept film is saved for its first 80 s. Another film is being prepared in three renditions, and its swarm ends. A
viewer then plays the kept film from its start, sending only heartbeats, and must find the rest encoded when it
gets there. --control: no preparation.
"""

import sys
import time

from harness import Host, IS_CONTROL, Player, SLEEPING_ENCODER, Viewing, processes, start_synthetic_swarm

host = Host(*SLEEPING_ENCODER)
kept_film = host.add_film(start_synthetic_swarm("kept", 1800, 20_000_000, 1, throughput_ratio=500))
for position_s in (0, 38):
    viewing = Viewing(host, host.create_token("viewer"), kept_film, position_s)
    assert viewing.wait_for_segment((position_s + 38) / 2, 60)[0].status == 200
    viewing.close()
dead_torrent = start_synthetic_swarm("dead", 7200, 600_000_000, 2, throughput_ratio=8)
dead_swarm = processes[-1]
dead_film = host.add_film(dead_torrent)
for rendition in () if IS_CONTROL else ("720p", "480p", "360p"):
    assert host.run_command("prepare", dead_film, "--detach", "--rendition", rendition).returncode == 0
dead_swarm.kill()
time.sleep(25)
player = Player(host, "viewer", kept_film)
time.sleep(110)
print(player.describe_progress())
print(
    f"expected: no stall and no refusal on a host that encodes nothing else; got: stall_count={len(player.stalls)}, "
    f"stalled_s={player.get_stalled_s()}, refusals={player.refusals}"
)
sys.exit(bool(player.stalls))

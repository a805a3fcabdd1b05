"""A viewer whose run is throttled during a wait must be served once the fleet has an idle host.

One of two hosts is stopped, as in a rolling restart. A member's second viewing waits for a swarm that pauses for
4.5 s, and meanwhile yields to another member. The second host then returns and stays idle. The waiting viewer
sends heartbeats and retries, as docs/api.md prescribes. --control: the other member does not open a viewing, so
nothing is throttled.
"""

import signal
import sys
import time

from harness import (
    IS_CONTROL,
    Player,
    SLEEPING_ENCODER,
    processes,
    read_metric,
    start_fleet,
    start_synthetic_swarm,
    wait_until,
)

hosts = start_fleet(2, *SLEEPING_ENCODER)
cold_film = hosts[0].add_film(start_synthetic_swarm("cold", 7200, 900_000_000, 2, throughput_ratio=3))
cold_swarm = processes[-1]
owner_address = hosts[0].call_admin("GET", f"/v1/films/{cold_film}/activity").parse_json()["owner"]
owner, spare = sorted(hosts, key=lambda host: not host.url.endswith(owner_address))
# Both films need the same owner, so that the second host's return hands no film over.
for seed in range(3, 20):
    kept_film = owner.add_film(start_synthetic_swarm(f"kept{seed}", 3600, 30_000_000, seed, throughput_ratio=900))
    if owner.call_admin("GET", f"/v1/films/{kept_film}/activity").parse_json()["owner"] == owner_address:
        break
wait_until(lambda: b'"kept"' in owner.call_admin("GET", f"/v1/films/{kept_film}").body, 90)
spare.process.terminate()
spare.process.wait(30)
time.sleep(2)
players = []
for index, (member, rendition) in enumerate([("first", "1080p"), ("second", "360p"), ("household", "720p")]):
    players.append(Player(owner, member, kept_film, 600 * index, rendition))
    time.sleep(8)
cold_swarm.send_signal(signal.SIGSTOP)
waiting = Player(owner, "household", cold_film, 4321, "1080p")
time.sleep(2)
assert not waiting.segment_count and not waiting.refusals
if not IS_CONTROL:
    players.append(Player(owner, "third", kept_film, 2400, "1080p"))
    wait_until(lambda: owner.read_events("run_throttled"), 5)
time.sleep(2.5)
cold_swarm.send_signal(signal.SIGCONT)
spare.start()
time.sleep(75)
print([player.describe_progress() for player in players], waiting.last_refusal)
print(
    f"expected: a segment within seconds of the idle host's return; got: first_segment_s={waiting.first_segment_s} in"
    f" 80 s, refusals={waiting.refusals}, committed_cores={read_metric(owner, 'committed_cores'):.1f} and"
    f" {read_metric(spare, 'committed_cores'):.1f}"
)
sys.exit((waiting.first_segment_s or 80) > 40)

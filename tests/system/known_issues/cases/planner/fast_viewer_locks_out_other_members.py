"""One member's playback rate must not lock out another member who needs the same run.

A 4-core host encodes one 1080p viewing of film A. Member `fast` opens film B, states rate 4, is refused, and
pauses. Member `normal` then opens film B at the same position at rate 1, which needs 1 of the 3 free cores.
Options: --control (member `fast` keeps rate 1); --together (both members already play film B when the rate
changes, and `fast` does not pause).
"""

import sys
import time

from harness import Host, IS_CONTROL, Player, SLEEPING_ENCODER, read_metric, start_synthetic_swarm, wait_until

is_together, rate = "--together" in sys.argv, 1 if IS_CONTROL else 4
host = Host(*SLEEPING_ENCODER)
film_a, film_b = (
    host.add_film(start_synthetic_swarm(f"film{seed}", 1800, 20_000_000, seed, throughput_ratio=500)) for seed in (1, 2)
)
time.sleep(5)
other = Player(host, "other", film_a, 0, "1080p")
wait_until(lambda: other.segment_count > 1)
fast = Player(host, "fast", film_b, 0, "1080p")
normal = Player(host, "normal", film_b, 0, "1080p") if is_together else None
wait_until(lambda: fast.state == "playing")
if not is_together:
    fast.send_state("playing", rate)
    time.sleep(3)
    fast.send_state("paused")
    time.sleep(2)
    normal = Player(host, "normal", film_b, 0, "1080p")
else:
    fast.send_state("playing", rate)
time.sleep(75)
print("fast:", fast.describe_progress())
print("normal:", normal.describe_progress(), normal.last_refusal)
print(
    f"expected: member `normal` plays; got: stalled_s={normal.get_stalled_s()} of 75, refusals={normal.refusals}, "
    f"committed_cores={read_metric(host, 'committed_cores'):.1f} of {read_metric(host, 'available_cores'):.1f}"
)
sys.exit(normal.get_stalled_s() > 20 or not normal.segment_count)

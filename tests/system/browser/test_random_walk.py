"""After any sequence of a member's actions and of faults, the right picture moves or the film has ended.

PLAYHEAD_WALK_SEEDS=1,2,3 and PLAYHEAD_WALK_ROUNDS=5 make it a longer search.
"""

import os

import pytest

from harness.browser import DEVICES, get_host_pids, run_scenario

SEEDS = [int(seed) for seed in os.environ.get("PLAYHEAD_WALK_SEEDS", "1").split(",")]
CLIENTS = [(browser, device) for browser in ("chromium", "firefox-esr") for device in DEVICES]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("browser, device", CLIENTS)
def test_picture_moves_or_film_ends_after_each_action(environment, cluster, release_film, browser, device, seed):
    swarm = environment.start_swarm(release_film, throughput_ratio=3)
    run_scenario(
        "random_walk.walkRandomly",
        cluster.hosts[0],
        cluster.add_film(swarm.torrent_path),
        browser,
        device,
        seed=len(CLIENTS) * seed + CLIENTS.index((browser, device)),
        round_count=int(os.environ.get("PLAYHEAD_WALK_ROUNDS", 2)),
        qualities=["Auto", "Original", "480p", "360p"],
        swarm_pid=swarm.pid,
        host_pids=get_host_pids(cluster),
    )

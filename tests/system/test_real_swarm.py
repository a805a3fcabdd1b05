"""The benchmark against real clients runs, and its checks can fail."""

import hashlib
import json
import os
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from harness import make_synthetic_film, run_command
from real_swarm.options import parse_options
from real_swarm.peers import CHURN_DURATION_S, Peer, compute_floor_s, draw_peers
from real_swarm.report import find_violations
from real_swarm.source import load_source

REPOSITORY = Path(__file__).parents[2]


@pytest.fixture
def options(tmp_path):
    return parse_options([str(tmp_path)])


def test_two_seeds_are_pooled_and_checked(tmp_path, monkeypatch):
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=800)
    arguments = (
        "--seed-count 2 --seek-count 1 --open-delay-s 0 --libtorrent 3 --transmission 1 --aria2 1 --encryption"
        " --throughput-ratio 40 --piece-bytes 65536 --rendition 360p --set encoder.simulated_cost=skip"
    )
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(str(REPOSITORY / name) for name in ("bench", "tests/system")))
    run_command(sys.executable, "-m", "real_swarm", tmp_path / "output", "--film", film.path, *arguments.split())

    summary = json.loads((tmp_path / "output/summary.json").read_text())
    assert [summary[name]["count"] for name in ("seek_s", "open_s", "rejoin_s", "index_s")] == [2, 2, 2, 2]
    assert summary["unserved_count"] == 0
    assert summary["checked_segment_count"] >= 6
    assert summary["violations"] == []


def test_wrong_bytes_and_a_start_outside_the_tolerance_are_violations(options, synthetic_film):
    digest = hashlib.sha256(synthetic_film.compute_reference("360p", 3)).hexdigest()
    waits = [{"kind": "seek", "target_s": 10, "position_s": position_s, "indexes": []} for position_s in (5, 16)]
    result = {"waits": waits, "received": [("360p", 3, digest), ("360p", 4, digest)]}
    assert find_violations(replace(options, tolerance_s=5), load_source(synthetic_film.path, 65536), [result]) == [
        "a seek to 10 s started at 16 s",
        "segment 4 of 360p differs from the reference",
    ]


def test_churn_keeps_the_peer_count_and_the_summed_rate(options):
    peers = draw_peers(replace(options, mean_session_s=300), film_bytes_per_s=400_000, seed=1)
    assert len(peers) == pytest.approx(50 * (1 + CHURN_DURATION_S / 300), rel=0.2)
    for time_s in range(0, CHURN_DURATION_S, 100):
        online = [peer for peer in peers if (peer.start_s or 0) <= time_s < peer.end_s]
        assert len(online) == 50
        assert sum(peer.bytes_per_s for peer in online) == pytest.approx(800_000, rel=0.01)


def test_floor_counts_each_seeder_after_its_round_trip_at_the_fair_share(options):
    peers = [Peer(index, "libtorrent", 1000, rtt_s) for index, rtt_s in enumerate([0, 1, 10])]
    assert compute_floor_s(options, peers, 3000) == 2
    assert compute_floor_s(replace(options, leecher_count=7, upload_slots=4), peers, 3000) == 6.5

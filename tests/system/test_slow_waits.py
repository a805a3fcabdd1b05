"""The known issues in which a viewer waits for over 4 s or stalls, because a swarm or the encoders are too slow."""

import json
import subprocess
import time

import pytest

from harness import make_synthetic_film, wait_until
from harness.process import get_binary

PROMISED_WAIT_S = 4


def make_film(**fields):
    swarm = {"peer_count": 48, "throughput_ratio": 2, "seeder_fraction": 1} | fields.pop("swarm", {})
    return {"id": "film", "seed": 1, "duration_s": 1200, "size_bytes": 500_000_000, "swarm": swarm, **fields}


def make_viewer(name, position_s, rendition, *actions):
    opening = {"at_s": 0, "type": "open", "position_s": position_s, "rendition": rendition}
    return {"id": str(name), "film": "film", "actions": [opening, *actions]}


def make_seek(at_s, position_s):
    return {"at_s": at_s, "type": "seek", "position_s": position_s}


def run_workload(directory, host_count, film, viewers, faults=(), site_count=1):
    """Return the summary of 25 s."""
    hosts = {"count": host_count, "site_count": site_count}
    workload = {"name": "slow", "seed": 1, "duration_s": 25, "hosts": hosts, "films": [film]}
    path = directory / "workload.json"
    path.write_text(json.dumps(workload | {"viewers": viewers, "faults": list(faults)}))
    options = ["--scaled", "--byte-divisor", "16", "--peer-divisor", "4", "--work-dir", directory / "work"]
    subprocess.run(
        [get_binary("playhead-sim"), "bench", path, *options, "--output-dir", directory / "output"], check=False
    )
    return json.loads((directory / "output" / "summary.json").read_text())


@pytest.mark.xfail(raises=AssertionError, reason="two pieces of 2 MiB take 5 s at twice the bitrate")
def test_exact_seek_with_large_pieces_ends_in_time(tmp_path):
    film = make_film(torrent={"piece_bytes": 2 << 20}, keyframe_interval_s=[10, 10])
    viewer = make_viewer(0, 0, "360p", make_seek(6, 408), make_seek(15, 808))
    assert run_workload(tmp_path, 1, film, [viewer])["waits"]["all"]["max_s"] < PROMISED_WAIT_S


@pytest.mark.xfail(raises=AssertionError, reason="the peers give their upload slots to other downloaders")
def test_seeks_in_a_choked_swarm_end_in_time(tmp_path):
    film = make_film(swarm={"throughput_ratio": 4, "upload_slots": 4, "leecher_count": 30})
    viewer = make_viewer(0, 400, "360p", make_seek(10, 800), make_seek(18, 200))
    assert run_workload(tmp_path, 1, film, [viewer])["waits"]["all"]["max_s"] < PROMISED_WAIT_S


@pytest.mark.xfail(raises=AssertionError, reason="the lost segments need more than the film's swarm supplies")
def test_seeks_end_in_time_after_saved_segments_have_lost_both_replicas(tmp_path):
    film = make_film(presaved=[{"rendition": "360p", "from_s": 0, "to_s": 1200}])
    viewers = [make_viewer(index, 0, "360p", make_seek(10, 100 + 130 * index)) for index in range(8)]
    faults = [{"at_s": 2, "type": "kill_host", "host": host, "restart_after_s": 1, "disk": "empty"} for host in (0, 1)]
    assert run_workload(tmp_path, 2, film, viewers, faults)["waits"]["all"]["max_s"] < PROMISED_WAIT_S


@pytest.mark.xfail(raises=AssertionError, reason="the remaining host lacks the cores for all admitted viewers")
def test_admitted_viewers_do_not_stall_when_most_encoders_fail(tmp_path):
    film = make_film(swarm={"throughput_ratio": 30})
    viewers = [make_viewer(index, 150 * index, "1080p") for index in range(7)]
    faults = [{"at_s": 4, "type": "kill_host", "host": host} for host in (0, 1)]
    assert run_workload(tmp_path, 3, film, viewers, faults)["stall_ratio"] == 0


def run_stock_seek_after_site_loss(directory):
    """Return the summary of a stock player of `source` that seeks just after its host's site has gone silent."""
    viewer = make_viewer(0, 0, "source", make_seek(7, 600)) | {"player": "stock", "entry_host": 0}
    faults = [{"at_s": 6, "type": "stop_site", "site": 0}]
    # A link lists only the transcodes whose bit rate is below that of the scaled source.
    film = make_film(is_kept=True, has_source_rendition=True, size_bytes=6_000_000_000)
    return run_workload(directory, 3, film, [viewer], faults, site_count=3)


@pytest.mark.xfail(raises=AssertionError, reason="the player tries another host only after its timeout of 10 s")
def test_stock_seek_ends_in_time_after_the_loss_of_its_site(tmp_path):
    assert run_stock_seek_after_site_loss(tmp_path)["waits"]["all"]["max_s"] < PROMISED_WAIT_S


@pytest.mark.xfail(raises=AssertionError, reason="the player takes the silence for a slow link, and requests 360p")
def test_stock_player_of_source_needs_no_encoder_after_the_loss_of_its_site(tmp_path):
    assert run_stock_seek_after_site_loss(tmp_path)["encoder"]["start_count"] == 0


def test_shared_run_moves_to_an_idle_host_when_one_viewer_speeds_up(environment, tmp_path):
    # The cores fit two runs in 480p at normal speed.
    cluster = environment.start_cluster(2, {"encoder.simulated_cost": "sleep", "encoder.cores": 1.65})
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=2000, size_bytes=4_000_000)
    film_id = cluster.add_film(environment.start_swarm(film.path, throughput_ratio=900).torrent_path)
    host, idle_host = cluster.hosts
    idle_host.stop()
    viewings = [host.open_viewing(film_id, position_s, "480p") for position_s in (0, 0, 1000)]
    for viewing in viewings:
        viewing.fetch_segment(viewing.statement["position_s"] // 2)
        viewing.send_statement(state="playing")
    idle_host.start()
    cluster.wait_until_converged()
    viewings[0].send_statement(rate=4)
    time.sleep(20)
    assert idle_host.list_events("segment_encoded")


def test_gap_is_encoded_without_a_statement_beside_waits_on_a_dead_swarm(environment, tmp_path):
    host = environment.start_host({"encoder.simulated_cost": "sleep", "source.fetch_without_viewers": False})
    paths = [make_synthetic_film(tmp_path / f"{size}.mkv", size_bytes=size).path for size in (4_000_000, 60_000_000)]
    swarms = [
        environment.start_swarm(path, throughput_ratio=ratio) for path, ratio in zip(paths, (900, 10), strict=True)
    ]
    film_id, dead_film_id = (host.add_film(swarm.torrent_path) for swarm in swarms)
    host.wait_until_indexed(dead_film_id)
    swarms[1].kill()
    viewing = host.open_viewing(film_id)
    viewing.fetch_segment(10)
    viewing.seek(16)
    viewing.fetch_segment(27)
    viewing.close()
    host.wait_for_event("ownership_ended", film=film_id)
    host.open_viewing(film_id).send_statement(state="playing")
    for position_s in (150, 300, 450):
        host.open_viewing(dead_film_id, position_s)
    wait_until(lambda: host.list_events("segment_saved", film=film_id, index=33), "the gap to be encoded", 50)


def test_verified_blocks_of_an_incomplete_piece_count_as_fetched(environment, synthetic_film):
    host = environment.start_host({"encoder.simulated_cost": "sleep", "source.fetch_without_viewers": False})
    swarm = environment.start_swarm(
        synthetic_film.path, torrent_version="hybrid", piece_bytes=16 << 20, throughput_ratio=2
    )
    viewing = host.open_viewing(film_id := host.add_film(swarm.torrent_path), 200)
    viewing.fetch_segment(100)
    swarm.kill()
    host.wait_for_event("swarm_unavailable")
    response = host.open_viewing(film_id, 200, "1080p").request_segment(100)
    assert response.ok, response.text
    assert response.content == synthetic_film.compute_reference("1080p", 100)

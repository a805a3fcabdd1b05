"""A kept film uses the fleet's caches, holders and encoders as far as its viewers need them."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from math import inf

import pytest

from harness import get_error_code, make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import wait_for_state
from harness.open_bugs import guard_setup
from harness.process import find_free_address
from harness.relay import MeteredRelay

CONFIG = {"encoder.simulated_cost": "skip", "owner.prepare_when_idle": False}
ROUND_TRIP_S = 0.12


@pytest.fixture(autouse=True)
def isolate_hash_cache(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def keep_film(hosts, directory, duration_s):
    film = make_synthetic_film(directory / "film.mkv", duration_s=duration_s, size_bytes=15_000 * duration_s)
    film_id = get_output(run_on_host(hosts[0], "add", film.path)).strip()
    for host in hosts:
        host.wait_until_indexed(film_id)
        wait_for_state(host, film_id, "kept")
    return film_id


def test_preparation_does_not_save_source(environment, tmp_path):
    with guard_setup():
        host = environment.start_host(CONFIG)
        film_id = keep_film([host], tmp_path, duration_s=20)
        get_output(run_on_host(host, "prepare", film_id))
        renditions = {path.parent.name for path in host.list_segment_files() if path.stem != "-1"}
        assert "360p" in renditions
    assert "source" not in renditions


def test_other_holder_overtakes_an_edge_whose_workers_hang(environment, tmp_path):
    with guard_setup():
        cluster = environment.start_cluster(2, CONFIG | {"encoder.budget": 1})
        film_id = keep_film(cluster.hosts, tmp_path, duration_s=600)
        edge, other_holder = cluster.hosts
        viewing = edge.open_viewing(film_id, rendition="source")
        viewing.base_url = f"{edge.url}/v1/viewings/{viewing.viewing_id}"
        # No plan makes a segment so far from the playhead.
        distant_indexes = iter(range(299, 100, -1))
        wait_until(
            lambda: viewing.request_segment(next(distant_indexes)).ok and edge.list_events("segment_remuxed"),
            "the edge to make `source` from its own copy",
        )
        workers = [child for child in edge.list_children() if child.cmdline()[1] == "remux"]
        assert workers
        for worker in workers:
            worker.suspend()
        indexes = range(10, 11 + len(workers))
        with ThreadPoolExecutor(len(indexes)) as pool:
            list(pool.map(viewing.request_segment, indexes))
    assert any(event["index"] in indexes for event in other_holder.list_events("segment_remuxed"))


def test_viewer_is_not_refused_beside_an_idle_distant_host(environment, tmp_path):
    with ExitStack() as stack:
        cluster = environment.start_cluster(0, CONFIG | {"encoder.cores": 4, "encoder.simulated_cost": "sleep"})
        relays = []
        for _ in range(2):
            address = find_free_address()
            relays.append(stack.enter_context(closing(MeteredRelay(address, inf))))
            advertised_address = relays[-1].url.removeprefix("http://")
            config = {"listen": address, "advertise": advertised_address, "public_url": f"http://{address}"}
            cluster.hosts.append(environment.start_host(cluster.config | config))
        cluster.wait_until_converged()
        film_id = keep_film(cluster.hosts, tmp_path, duration_s=1200)
        for relay in relays:
            relay.inspect_request = lambda _: time.sleep(ROUND_TRIP_S)

        # One host has the encoders for three of them.
        for position_s in (0, 200, 400):
            viewing = cluster.hosts[0].open_viewing(film_id, position_s, "1080p")
            viewing.fetch_segment(position_s // 2)
            viewing.send_statement(state="playing")
        fourth = cluster.hosts[0].open_viewing(film_id, 600, "1080p")

        def get_outcome():
            response = fourth.request_segment(300)
            return "served" if response.ok else get_error_code(response) == "over_capacity" and "refused"

        outcome = wait_until(get_outcome, "the fourth viewer to be served or refused")
    # The runs of the first viewers may have ended, in which case their host serves the fourth.
    encoding_hosts = [host for host in cluster.hosts if host.list_events("segment_begun", rendition="1080p")]
    assert (outcome, len(encoding_hosts)) == ("served", 2)

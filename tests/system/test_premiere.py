"""The relays that keep a premiere's load off its owner and its holders.

PREMIERE_HOST_COUNT and PREMIERE_VIEWER_COUNT raise the sizes; `pytest -s` prints the counts of calls.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import make_synthetic_film, send_request, wait_until

HOST_COUNT = int(os.environ.get("PREMIERE_HOST_COUNT", 14))
# A film gets a relay for every 600 viewers.
VIEWER_COUNT = int(os.environ.get("PREMIERE_VIEWER_COUNT", 620))
CHUNK_COUNT = 8
MAX_DIRECT_READ_COUNT = 6


def count_calls(hosts, method):
    """Return how often the hosts have served method."""
    pattern = rf'^playhead_rpc_calls_total{{method="{re.escape(method)}"}} (\S+)'
    return sum(int(float(re.search(pattern, host.send_request("GET", "/metrics").text, re.M)[1])) for host in hosts)


@pytest.fixture(scope="module")
def premiere(module_environment):
    """Return the hosts, the id of a film that they have kept, and the film's bytes."""
    film = make_synthetic_film(module_environment.directory / "film.mkv", size_bytes=CHUNK_COUNT << 20)
    swarm = module_environment.start_swarm(film.path)
    config = {"encoder.prestart_workers": False, "log_level": "info", "owner.prepare_when_idle": False}
    cluster = module_environment.start_cluster(HOST_COUNT, config)
    film_id = cluster.add_film(swarm.torrent_path)
    wait_until(lambda: cluster.list_events("source_replicated"), "the film to be kept")
    swarm.kill()
    return cluster.hosts, film_id, film.path.read_bytes()


def test_holders_send_each_chunk_of_the_original_file_to_few_hosts(premiere):
    hosts, film_id, expected_bytes = premiere
    link = hosts[0].call_api("POST", "/v1/viewings", json={"film_id": film_id, "original": True})
    path = "/" + link["file_url"].split("/", 3)[3]
    initial_read_count = count_calls(hosts, "library.read_chunk")

    for host in hosts:
        assert send_request("GET", host.url + path).content == expected_bytes

    read_count = count_calls(hosts, "library.read_chunk") - initial_read_count
    print(f"{len(hosts)} hosts have read {CHUNK_COUNT} chunks with {read_count} reads from the holders")
    # Without relays, each host that holds no copy reads each chunk. A late relay may cause a few further reads.
    assert MAX_DIRECT_READ_COUNT * CHUNK_COUNT <= read_count <= (MAX_DIRECT_READ_COUNT + 3) * CHUNK_COUNT


def test_equal_queries_of_many_viewers_reach_the_owner_as_few_calls(premiere):
    hosts, film_id, _ = premiere
    seek_query = {"rendition": "360p", "position_s": 300, "min_s": 280, "max_s": 320}

    def query_seek_point(viewing):
        response = viewing.request_path("seek-point", params=seek_query)
        response.raise_for_status()
        return response.json()["position_s"]

    def has_relays():
        list(clients.map(lambda viewing: viewing.send_statement(state="paused"), viewings))
        return count_calls(hosts, "edge.relay_playheads") > len(hosts)

    with ThreadPoolExecutor(16) as clients:
        viewings = list(clients.map(lambda index: hosts[index % len(hosts)].open_viewing(film_id), range(VIEWER_COUNT)))
        wait_until(has_relays, "statements to go through a relay")
        seek_positions = list(clients.map(query_seek_point, viewings))
        statuses = list(clients.map(lambda viewing: viewing.request_path("status"), viewings))

    assert all(seek_query["min_s"] <= position_s <= seek_query["max_s"] for position_s in seek_positions)
    assert all(status.ok and "reason" in status.json() for status in statuses)
    for method in ("owner.find_seek_point", "owner.explain_wait"):
        call_count = count_calls(hosts, method)
        print(f"{VIEWER_COUNT} queries have caused {call_count} calls of {method}")
        assert 0 < call_count < VIEWER_COUNT / 2

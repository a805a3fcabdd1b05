"""The admission of links on a full swarm. One that has played stays established across pauses and restarts."""

import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import get_error_code, get_json, send_request, wait_until

CONFIG = {"owner.prefetch_whole_film": False, "source.fetch_without_viewers": False}
BYTES_PER_S = 50_000


@pytest.fixture
def swarm(environment, synthetic_film):
    """It has room for one new viewer."""
    return environment.start_swarm(synthetic_film.path, throughput_ratio=1.6)


@pytest.fixture
def host(environment):
    return environment.start_host(CONFIG)


def open_link(host, film_id, **members):
    return host.call_api("POST", "/v1/viewings", "viewer", json={"film_id": film_id, **members})


def request_range(link, byte_range, **options):
    return send_request("GET", link["file_url"], headers={"Range": f"bytes={byte_range}"}, **options)


def request_segment(link, index, **options):
    return send_request("GET", f"{link['base_urls'][0]}/360p/{index}.m4s", **options)


def get_wait_reason(link):
    return get_json(send_request("GET", f"{link['base_urls'][0]}/status"))["reason"]


def read_until_stopped(response, stop_event):
    while not stop_event.is_set():
        assert response.raw.read(1000)


@contextmanager
def occupy_swarm(host, film_id):
    link, stop_event = open_link(host, film_id, original=True), threading.Event()
    with request_range(link, "10000000-", stream=True) as response, ThreadPoolExecutor() as pool:
        # Meanwhile the owner measures the swarm's throughput.
        response.raw.read(12 * BYTES_PER_S)
        reader = pool.submit(read_until_stopped, response, stop_event)
        try:
            new_link = open_link(host, film_id, original=True)
            assert get_error_code(request_range(new_link, "20000000-20000009")) == "over_capacity"
            yield
        finally:
            stop_event.set()
        reader.result()


def restart_host(host):
    wait_until((host.data_directory / "played-links").exists, "the record of the link")
    host.restart()


def test_second_plain_link_of_a_sole_viewer_is_admitted_once_the_first_is_idle(host, film_id):
    first_link = open_link(host, film_id, plain=True, rendition="360p", position_s=200)
    # Meanwhile the owner measures the swarm's throughput.
    assert all(request_segment(first_link, index).ok for index in range(100, 106))
    second_link = open_link(host, film_id, plain=True, rendition="360p", position_s=500)
    response = request_segment(second_link, 250)
    # The first link's viewing expires only after eight holds.
    assert response.ok and len(response.history) <= 4


def test_waiting_player_that_would_skip_the_segment_gets_it_after_padding(environment, swarm, synthetic_film):
    host = environment.start_host(CONFIG | {"edge.hold_timeout_s": 1})
    film_id = host.add_film(swarm.torrent_path)
    link = open_link(host, film_id, plain=True, rendition="360p")
    with occupy_swarm(host, film_id):
        response = request_segment(link, 250, headers={"User-Agent": "Lavf/59"}, stream=True)
        assert response.ok and len(response.history) < 8
        assert get_wait_reason(link) == "over_capacity"
    assert re.sub(b"^(\0\0\0\x08free)+", b"", response.content) == synthetic_film.compute_reference("360p", 250)


def test_new_plain_link_waits_for_capacity(host, film_id):
    link = open_link(host, film_id, plain=True, rendition="360p")
    with occupy_swarm(host, film_id):
        assert request_segment(link, 250, allow_redirects=False).status_code == 307
        assert get_wait_reason(link) == "over_capacity"


def test_plain_link_that_has_played_seeks_after_a_restart(host, film_id):
    link = open_link(host, film_id, plain=True, rendition="360p")
    assert all(request_segment(link, index).ok for index in range(2))
    restart_host(host)
    with occupy_swarm(host, film_id):
        request_segment(link, 250, allow_redirects=False)
        assert get_wait_reason(link) != "over_capacity"
        assert request_segment(link, 250).ok


def test_original_link_that_has_played_seeks_after_a_restart(host, film_id):
    link = open_link(host, film_id, original=True)
    assert request_range(link, "3000000-3000009").ok
    restart_host(host)
    with occupy_swarm(host, film_id):
        assert request_range(link, "20000000-20000009").ok


def test_new_original_link_gets_fetched_bytes(host, film_id):
    assert request_range(open_link(host, film_id, original=True), "3000000-3900000").ok
    host.restart()
    with occupy_swarm(host, film_id):
        assert request_range(open_link(host, film_id, original=True), "3200000-3200009").ok


def test_new_original_link_gets_the_fetched_rest_of_a_segment(host, film_id):
    host.call_api("DELETE", f"/v1/films/{film_id}/keep", "admin")
    assert request_range(open_link(host, film_id, original=True), "3480000-4300000").ok
    host.restart()
    with occupy_swarm(host, film_id):
        assert request_range(open_link(host, film_id, original=True), "3480000-3480009").ok


def test_new_original_link_reads_the_header_and_joins_another_viewer(host, film_id):
    link = open_link(host, film_id, original=True)
    with occupy_swarm(host, film_id):
        with request_range(link, "0-", stream=True) as response:
            assert response.status_code == 206
        assert request_range(link, "10500000-10500009").ok


def list_stated_viewers(host):
    """Return the keys of the viewings that have demanded the swarm's throughput."""
    return {event["viewer"] for event in host.list_events("playhead_changed") if event["state"] != "paused"}


def test_response_from_the_start_waits_for_capacity_and_is_not_cut_short(host, film_id):
    size_bytes = 16 * BYTES_PER_S
    with ThreadPoolExecutor() as pool:
        with occupy_swarm(host, film_id):
            link = open_link(host, film_id, original=True)
            response = request_range(link, f"0-{size_bytes - 1}", stream=True)
            assert response.status_code == 206
            content = pool.submit(lambda: response.content)
            # A response from the file's start would steer after 1 s.
            time.sleep(6)
            assert not content.done()
            assert link["viewer_key"] not in list_stated_viewers(host)
        assert len(content.result()) == size_bytes
    assert link["viewer_key"] in list_stated_viewers(host)

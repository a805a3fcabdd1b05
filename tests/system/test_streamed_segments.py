"""Responses that begin while their segment is encoded, through every host of a fleet and under faults."""

import http.client
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psutil
import pytest

from harness import make_synthetic_film, wait_until

RENDITION = "720p"
# A segment takes about 2 s, and its first fragment 0.5 s.
CONFIG = {"encoder.simulated_cost": "sleep", "encoder.simulated_cost_factor": 5, "encoder.cores": 4}


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    path = tmp_path_factory.mktemp("film") / "film.mkv"
    return make_synthetic_film(path, duration_s=600, size_bytes=10_000_000)


def start_fleet(environment, film):
    cluster = environment.start_cluster(3, CONFIG)
    film_id = cluster.add_film(environment.start_swarm(film.path, throughput_ratio=1000, rtt_ms=[1, 2]).torrent_path)
    wait_until(
        lambda: cluster.hosts[0].call_api("GET", f"/v1/films/{film_id}")["source"]["state"] == "kept",
        "the film to be kept",
    )
    return cluster, film_id


def begin_responses(viewing, index):
    """Seek to segment index, and return the response of each base URL with its first bytes."""
    generation = viewing.generation + 1

    def begin_response(base_url):
        url = urlsplit(base_url)
        connection = http.client.HTTPConnection(url.netloc, timeout=30)
        connection.request("GET", f"{url.path}/{RENDITION}/{index}.m4s?{generation=}&stream=true")
        response = connection.getresponse()
        assert (response.status, response.headers["Playhead-Streamed"]) == (200, "true")
        return response, response.read(1000)

    with ThreadPoolExecutor() as pool:
        responses = pool.map(begin_response, viewing.base_urls)
        viewing.seek(2 * index)
        return dict(zip(viewing.base_urls, responses))


def read_until_end(response, body):
    """Return the whole body, and whether it has ended regularly."""
    try:
        while part := response.read1():
            body += part
    except (ConnectionResetError, http.client.IncompleteRead):
        return body, False
    return body, True


def find_encoder(cluster, index):
    for host in cluster.hosts:
        if events := host.list_events("segment_begun", rendition=RENDITION, index=index):
            return host, psutil.Process(events[0]["pid"])
    raise AssertionError(f"no host has begun segment {index}")


def expect_reference(viewing, film, index, responses):
    """A response may reach the end of its hold on a busy machine. Its bytes must then continue in a range request."""
    reference = film.compute_reference(RENDITION, index)
    for base_url, (response, first_bytes) in responses.items():
        body, is_complete = read_until_end(response, first_bytes)
        if not is_complete and len(body) < len(reference):
            viewing.fetch_segment(index)
            body += viewing.request_segment(index, base_url=base_url, headers={"Range": f"bytes={len(body)}-"}).content
        assert body == reference


def test_streamed_responses_end_with_the_reference_or_a_reset(environment, film):
    cluster, film_id = start_fleet(environment, film)
    viewing = cluster.hosts[0].open_viewing(film_id, 598, RENDITION)

    # A newer generation.
    responses = begin_responses(viewing, 50)
    worker = find_encoder(cluster, 50)[1]
    worker.suspend()
    viewing.seek(598)
    for response, first_bytes in responses.values():
        body, is_complete = read_until_end(response, first_bytes)
        assert not is_complete
        assert film.compute_reference(RENDITION, 50).startswith(body)

    # A killed worker.
    responses = begin_responses(viewing, 100)
    find_encoder(cluster, 100)[1].kill()
    expect_reference(viewing, film, 100, responses)

    # A killed host.
    responses = begin_responses(viewing, 200)
    host = find_encoder(cluster, 200)[0]
    host.kill()
    (lost_url,) = [base_url for base_url in responses if base_url.startswith(host.url + "/")]
    assert not read_until_end(*responses.pop(lost_url))[1]
    viewing.send_statement()
    expect_reference(viewing, film, 200, responses)
    assert not cluster.list_events("fragment_mismatch")

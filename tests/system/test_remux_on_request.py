"""`source` of a kept film is made from the library for each request, and saved only if its holders cannot serve it."""

import re
from concurrent.futures import ThreadPoolExecutor

from harness import make_synthetic_film, wait_until

FREE_ENCODER = {"encoder.simulated_cost": "skip"}
LAST_INDEX = 299


def keep_film(environment, cluster, film, last_index=LAST_INDEX):
    """Return the film id and the hosts that have a copy. The swarm has gone."""
    swarm = environment.start_swarm(film.path, throughput_ratio=200)
    film_id = cluster.add_film(swarm.torrent_path)

    def is_kept(host):
        return host.call_api("GET", f"/v1/films/{film_id}")["source"]["state"] == "kept"

    wait_until(lambda: all(map(is_kept, cluster.hosts)), "the film to be kept", 120)
    swarm.kill()
    holders = [host for host in cluster.hosts if host.list_events("source_chunk_saved")]
    for holder in holders:
        open_viewing_at(holder, film_id, last_index).close()
    return film_id, holders


def open_viewing_at(host, film_id, last_index=LAST_INDEX):
    viewing = host.open_viewing(film_id, rendition="source")
    viewing.base_url = f"{host.url}/v1/viewings/{viewing.viewing_id}"
    # No plan makes a segment so far from the playhead.
    wait_until(lambda: viewing.request_segment(last_index).ok, "the host to know that the film is kept")
    return viewing


def list_saved_source(cluster):
    return [event for event in cluster.list_events("segment_saved", rendition="source") if event["index"] >= 0]


def test_holders_make_source_without_a_run_or_a_save_also_after_one_is_killed(environment, synthetic_film):
    fleet = environment.start_cluster(5, FREE_ENCODER)
    film_id, holders = keep_film(environment, fleet, synthetic_film)
    edge = next(host for host in fleet.hosts if host not in holders)
    viewing = open_viewing_at(edge, film_id)
    for index in (0, 1, 250, 7):
        assert viewing.fetch_segment(index) == synthetic_film.compute_reference("source", index)
    assert not edge.list_events("segment_remuxed")

    next(host for host in holders if host.list_events("segment_remuxed", index=7)).kill()
    assert viewing.fetch_segment(8) == synthetic_film.compute_reference("source", 8)
    assert fleet.list_events("segment_remuxed", index=8)
    assert not list_saved_source(fleet)
    assert not fleet.list_events("placement_changed")


def test_seeks_use_the_worker_that_has_the_film_open(environment, synthetic_film):
    fleet = environment.start_cluster(3, FREE_ENCODER)
    film_id, holders = keep_film(environment, fleet, synthetic_film)
    viewing = open_viewing_at(next(host for host in fleet.hosts if host not in holders), film_id)
    indexes = (10, 70, 140, 200, 260)
    for index in indexes:
        viewing.seek(2 * index)
        assert viewing.fetch_segment(index) == synthetic_film.compute_reference("source", index)
    jobs = fleet.list_events("segment_begun", rendition="source")
    # On a busy machine, each hedged request can involve a further worker.
    hedge_count = len(fleet.list_events("unsaved_segment_refused"))
    assert len({job["pid"] for job in jobs if job["index"] in indexes}) <= 1 + hedge_count


def test_edge_leaves_a_slow_holder_which_drops_the_queued_job(environment, synthetic_film):
    fleet = environment.start_cluster(3, FREE_ENCODER | {"encoder.budget": 1, "encoder.hang_timeout_s": 600})
    film_id, holders = keep_film(environment, fleet, synthetic_film)
    edge = next(host for host in fleet.hosts if host not in holders)
    viewing = open_viewing_at(edge, film_id)
    viewing.fetch_segment(1)
    slow = min(holders, key=lambda host: -len(host.list_events("segment_remuxed", index=1)))
    workers = [child for child in slow.list_children() if child.cmdline()[1] == "remux"]
    for worker in workers:
        worker.suspend()

    # One request more than the slow holder has workers.
    indexes = [10 * (number + 1) for number in range(len(workers) + 1)]
    with ThreadPoolExecutor(len(indexes)) as pool:
        list(pool.map(viewing.fetch_segment, indexes))
    # On a busy machine, the edge may still send some of these to the slow holder second.
    later_indexes = {2, 4, 5, 6}
    for index in later_indexes:
        viewing.fetch_segment(index)
    refusals = edge.list_events("unsaved_segment_refused", host=slow.address)
    assert later_indexes - {event["key"]["index"] for event in refusals}

    for worker in workers:
        worker.resume()
    open_viewing_at(slow, film_id).fetch_segment(3)
    assert {event["index"] for event in slow.list_events("segment_begun")}.intersection(indexes) < set(indexes)


def test_film_that_exceeds_its_share_of_the_holders_links_is_saved(environment, synthetic_film):
    fleet = environment.start_cluster(5, FREE_ENCODER | {"encoder.max_film_send_mbit_s": 0.001})
    film_id, holders = keep_film(environment, fleet, synthetic_film)
    viewing = open_viewing_at(next(host for host in fleet.hosts if host not in holders), film_id)
    for index in range(6):
        assert viewing.fetch_segment(index) == synthetic_film.compute_reference("source", index)
    # Each holder's burst allows one segment, and the first was that of LAST_INDEX.
    # On a busy machine, a holder has also taken that one from another, if its own first job was overtaken.
    own_refusals = [
        event for host in holders for event in host.list_events("unsaved_segment_refused", host=host.address)
    ]
    unsaved_count = len(holders) - 1 - sum(event["cause"]["error"] == "cancelled" for event in own_refusals)
    assert unsaved_count >= 1
    assert {event["index"] for event in fleet.list_events("segment_remuxed")} == {LAST_INDEX, *range(unsaved_count)}
    assert {event["index"] for event in list_saved_source(fleet)} == set(range(unsaved_count, 6))


def test_stereo_audio_is_made_for_buffered_source_after_a_switch(environment, sample_film):
    host = environment.start_host({"encoder.backend": "x264"})
    film_id = host.add_film(environment.start_swarm(sample_film.path, throughput_ratio=200).torrent_path)
    viewing = host.open_viewing(film_id, 40, "360p")
    wait_until(lambda: viewing.request_segment(0, "source").ok, "the film to be kept")
    viewing.switch_rendition("source", position_s=10)
    viewing.switch_rendition("360p", state="playing", needed_from_s=30)
    assert viewing.fetch_segment(12, "audio-0", 20) == sample_film.compute_reference("audio-0", 12)


def test_edge_forwards_a_large_segment_to_a_waiting_viewer_while_it_arrives(environment):
    film = make_synthetic_film(environment.directory / "film.mkv", duration_s=20, size_bytes=30_000_000)
    fleet = environment.start_cluster(3, FREE_ENCODER)
    film_id, holders = keep_film(environment, fleet, film, last_index=9)
    edge = next(host for host in fleet.hosts if host not in holders)
    viewing = open_viewing_at(edge, film_id, last_index=9)
    initial_count = count_forwarded_responses(edge)
    for index in (5, 0, 7):
        viewing.seek(2 * index)
        response = viewing.request_segment(index)
        expected = film.compute_reference("source", index)
        assert response.content == expected and int(response.headers["Content-Length"]) == len(expected)
        assert viewing.fetch_segment(index) == expected
    assert count_forwarded_responses(edge) == initial_count + 3


def count_forwarded_responses(host):
    metrics = host.send_request("GET", "/metrics").text
    return sum(map(int, re.findall(r"^playhead_forwarded_responses_total (\d+)", metrics, re.MULTILINE)))

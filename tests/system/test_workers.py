"""Encoder and index workers under crashes, hangs, corrupt peers and bad files."""

import random
import resource
import shutil
import signal
import time
from contextlib import suppress

import psutil
import pytest

from harness import run_command, wait_until

# The cores fit one run in 1080p, which is therefore not split.
ONE_RUN_CONFIG = {"encoder.simulated_cost": "sleep", "encoder.cores": 1.1, "encoder.verified_reads_only": True}


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_killing_the_host_loses_no_saved_segment_and_leaves_no_worker(environment, synthetic_film):
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=1000, rtt_ms=[1, 2])
    host = environment.start_host({"encoder.simulated_cost": "skip"})
    film_id = host.add_film(swarm.torrent_path)
    generator = random.Random(1)
    first_indexes = generator.sample(range(0, 288, 16), 18)
    for round_index in range(6):
        saved_count = len(host.list_events("segment_saved"))
        for index in first_indexes[3 * round_index :][:3]:
            host.open_viewing(film_id, 2 * index, "1080p")
        wait_until(lambda: len(host.list_events("segment_saved")) > saved_count, "a segment to be saved")
        workers = host.list_encoders()
        generator.choice(workers).suspend()
        time.sleep(generator.uniform(0, 0.2))
        host.kill()
        wait_until(lambda: all(map(has_exited, workers)), "the workers to exit")
        host.start()

    host.kill()
    swarm.stop()
    saved_indexes = {event["index"] for event in host.list_events("segment_saved", rendition="1080p")} - {-1}
    begun_events = host.list_events("segment_begun")
    host.start()
    viewing = host.open_viewing(film_id, rendition="360p")
    # On a slow build the references take longer than the viewing's expiry, so all requests come first.
    indexes = saved_indexes | {event["index"] for event in begun_events}
    for index, response in [(index, viewing.request_segment(index, "1080p")) for index in indexes]:
        assert response.ok or index not in saved_indexes, f"segment {index}: {response.text}"
        assert not response.ok or response.content == synthetic_film.compute_reference("1080p", index), index
    assert host.list_events("segment_begun", rendition="1080p") == begun_events


@pytest.mark.parametrize("signal_number, reason", [(signal.SIGKILL, "signal 9"), (signal.SIGSTOP, "no progress")])
def test_a_failed_worker_is_replaced_within_the_budget(environment, swarm, synthetic_film, signal_number, reason):
    config = {"encoder.budget": 1, "encoder.simulated_cost": "sleep", "encoder.hang_timeout_s": 3}
    host = environment.start_host(config)
    viewing = host.open_viewing(host.add_film(swarm.torrent_path), rendition="1080p")
    worker = psutil.Process(host.wait_for_event("segment_begun")["pid"])

    worker.send_signal(signal_number)

    def is_replaced():
        children = host.list_encoders()
        assert len(children) <= 1
        return children and children != [worker]

    wait_until(is_replaced, "the worker to be replaced")
    assert reason in host.list_events("worker_failed")[0]["reason"]
    index = host.wait_for_event("segment_begun", pid=worker.pid)["index"]
    assert viewing.fetch_segment(index) == synthetic_film.compute_reference("1080p", index)


def crash_segment_until_next_is_saved(hosts, faulty_hosts):
    """Crash each encoder of `faulty_hosts` that begins segment 1, and return the number of crashes."""
    crashed_pids = set()

    def crash_encoders():
        for host in faulty_hosts:
            for event in host.list_events("segment_begun", rendition="1080p", index=1):
                if event["pid"] not in crashed_pids:
                    crashed_pids.add(event["pid"])
                    psutil.Process(event["pid"]).send_signal(signal.SIGILL)
        return any(host.list_events("segment_saved", rendition="1080p", index=2) for host in hosts)

    wait_until(crash_encoders, "the next segment to be saved")
    return len(crashed_pids)


@pytest.mark.parametrize("host_count", [1, 3])
def test_segment_that_always_crashes_its_encoder_is_damaged_and_passed_over(environment, synthetic_film, host_count):
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=1000, rtt_ms=[1, 2])
    hosts = environment.start_cluster(host_count, ONE_RUN_CONFIG).hosts
    viewing = hosts[0].open_viewing(hosts[0].add_film(swarm.torrent_path), rendition="1080p")
    assert crash_segment_until_next_is_saved(hosts, hosts) == 3
    assert viewing.request_segment(1).json()["error"] == "source_damaged"
    assert viewing.fetch_segment(2) == synthetic_film.compute_reference("1080p", 2)


def start_full_fleet(environment, synthetic_film):
    """Return two hosts that have one run each, and the viewing at position 0."""
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=1000, rtt_ms=[1, 2])
    cluster = environment.start_cluster(2, ONE_RUN_CONFIG)
    film_id = cluster.add_film(swarm.torrent_path)
    for position_s in (300, 0):
        viewing = cluster.hosts[0].open_viewing(film_id, position_s, "1080p")
        viewing.send_statement(state="playing")
        wait_until(lambda: cluster.list_events("segment_begun", rendition="1080p", index=position_s // 2), "the run")
    return cluster, viewing


def test_crashes_on_one_host_of_a_full_fleet_mark_no_segment_as_damaged(environment, synthetic_film):
    cluster, viewing = start_full_fleet(environment, synthetic_film)
    faulty_host = next(host for host in cluster.hosts if host.list_events("segment_begun", rendition="1080p", index=0))
    crash_segment_until_next_is_saved(cluster.hosts, [faulty_host])
    viewing.seek(2)
    response = viewing.request_segment(1)
    assert response.ok, response.text
    assert response.content == synthetic_film.compute_reference("1080p", 1)
    faulty_host.wait_for_event("segment_begun", rendition="1080p", index=4)


def test_segment_that_crashes_every_host_of_a_full_fleet_is_damaged_and_passed_over(environment, synthetic_film):
    cluster, viewing = start_full_fleet(environment, synthetic_film)
    crash_segment_until_next_is_saved(cluster.hosts, cluster.hosts)
    viewing.seek(2)
    assert viewing.request_segment(1).json()["error"] == "source_damaged"
    assert all(host.list_events("worker_failed") for host in cluster.hosts)


def test_host_whose_encoders_all_crash_is_sick_and_marks_no_segment_as_damaged(environment, sample_film):
    swarm = environment.start_swarm(sample_film.path, throughput_ratio=1000, rtt_ms=[1, 2])
    host = environment.start_host({"encoder.backend": "x264", "encoder.verified_reads_only": True})
    film_id = host.add_film(swarm.torrent_path)
    process = psutil.Process(host.pid)
    original_limits = process.rlimit(resource.RLIMIT_STACK)

    def restart_encoders(stack_limits):
        process.rlimit(resource.RLIMIT_STACK, stack_limits)
        for encoder in host.list_encoders():
            with suppress(psutil.NoSuchProcess):
                encoder.kill()

    # A worker starts with this stack, but x264 overflows it.
    restart_encoders((64 << 10, original_limits[1]))
    viewing = host.open_viewing(film_id, rendition="360p")
    host.wait_for_event("host_sick")
    wait_until(lambda: len(host.list_events("segment_begun", rendition="360p", index=0)) > 3, "a fourth attempt")

    restart_encoders(original_limits)
    host.wait_for_event("host_recovered")
    assert viewing.fetch_segment(0) == sample_film.compute_reference("360p", 0)


@pytest.mark.parametrize("film_fixture", ["synthetic_film", "sample_film"])
def test_corrupt_peers_cause_discarded_segments_but_no_wrong_byte(request, environment, film_fixture):
    film = request.getfixturevalue(film_fixture)
    options = {"torrent_version": "v1", "piece_bytes": 1 << 18, "throughput_ratio": 3, "corrupt_fraction": 0.25}
    config = {"encoder.backend": film.encoder, "encoder.simulated_cost": "skip", "source.fetch_without_viewers": False}
    host = environment.start_host(config)
    film_id = host.add_film(environment.start_swarm(film.path, **options).torrent_path)

    # A piece can fail its hash before an encoder reads it, so the viewer seeks until a segment has been discarded.
    for first_index in range(24, -1, -4):
        # The host restarts without banned peers or verified pieces. Earlier segments are not saved yet.
        host.stop()
        shutil.rmtree(host.data_directory / "source")
        host.start()
        viewing = host.open_viewing(film_id, position_s=2 * first_index)
        for index in range(first_index, first_index + 4):
            assert viewing.fetch_segment(index) == film.compute_reference("360p", index), index
        if host.list_events("segment_discarded"):
            break

    assert host.list_events("segment_discarded")


def test_a_file_without_video_fails_with_the_cause(environment, host, tmp_path):
    audio_file = tmp_path / "audio.mkv"
    run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "sine", "-t", "20", "-c:a", "aac", audio_file)

    film = host.wait_until_indexed(host.post_torrent(environment.start_swarm(audio_file).torrent_path))

    assert film["state"] == "failed"
    assert "no video" in film["failure"]["message"]

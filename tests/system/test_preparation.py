"""`playhead prepare` as a job of the fleet."""

import base64
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import make_synthetic_film, send_request, wait_until
from harness.commands import get_output, run_on_host

RENDITION = "360p"


def get_preparation(host, film_id):
    return host.call_api("GET", f"/v1/films/{film_id}").get("preparation")


def count_stored_segments(host):
    return sum(path.parent.name == RENDITION and path.stem != "-1" for path in host.list_segment_files())


def test_preparation_outlives_the_command_and_a_restart(environment, synthetic_film):
    host = environment.start_host({"encoder.simulated_byte_divisor": 100})
    film_id = host.add_film(environment.start_swarm(synthetic_film.path, throughput_ratio=500).torrent_path)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", RENDITION, "--detach"))
    assert get_preparation(host, film_id) == {"renditions": [RENDITION], "failure": None}
    host.kill()
    host.config["encoder.simulated_cost"] = "skip"
    host.start()

    wait_until(lambda: get_preparation(host, film_id) is None, "the preparation to end")
    assert count_stored_segments(host) == 300


def test_cancelled_preparation_stops(host, film_id):
    get_output(run_on_host(host, "prepare", film_id, "--rendition", RENDITION, "--detach"))
    host.wait_for_event("segment_begun")
    get_output(run_on_host(host, "prepare", film_id, "--cancel"))
    wait_until(lambda: not host.call_api("GET", "/v1/placement")["runs"], "the runs to end", 20)
    assert get_preparation(host, film_id) is None


def test_cancellation_ends_a_command_that_shows_the_progress(host, film_id):
    with ThreadPoolExecutor() as executor:
        attached = executor.submit(run_on_host, host, "prepare", film_id, "--rendition", RENDITION)
        host.wait_for_event("segment_begun")
        get_output(run_on_host(host, "prepare", film_id, "--cancel"))
        assert attached.result().returncode == 1 and "cancelled" in attached.result().stderr
    film = host.call_api("GET", f"/v1/films/{film_id}")
    assert "preparation" not in film and film["prepared_renditions"] == []


def test_preparation_after_a_cancellation_is_durable_at_a_host_that_missed_it(cluster, swarm):
    path = f"/v1/films/{cluster.add_film(swarm.torrent_path)}/prepare"
    first, second, _ = cluster.hosts
    headers = {"Authorization": f"Bearer {first.make_token('admin')}"}
    for _ in range(10):
        first.call_api("POST", path)
        wait_until(lambda: second.call_api("GET", path)["is_running"], "the preparation to reach the second host")
        # The request then reaches the second host together with the cancellation.
        second.pause()
        first.call_api("DELETE", path)
        with ThreadPoolExecutor() as executor:
            reply = executor.submit(send_request, "POST", second.url + path, headers=headers)
            time.sleep(0.05)
            second.resume()
        assert reply.result().json()["is_running"]
        wait_until(lambda: first.call_api("GET", path)["is_running"], "the new preparation", 10)


def test_preparation_fails_with_the_cause_if_the_film_does_not_fit(environment, synthetic_film):
    host = environment.start_host({"store.quota_bytes": 30_000_000, "encoder.simulated_cost": "skip"})
    film_id = host.add_film(environment.start_swarm(synthetic_film.path, throughput_ratio=500).torrent_path)

    result = run_on_host(host, "prepare", film_id, "--rendition", RENDITION)

    assert result.returncode != 0 and "store.quota_bytes" in result.stderr
    assert "300 of 300" not in result.stderr

    host.config["store.quota_bytes"] = 0
    host.restart()
    assert "300 of 300" in run_on_host(host, "prepare", film_id, "--rendition", RENDITION).stderr
    assert count_stored_segments(host) == 300


def test_health_reports_a_prepared_film_that_has_lost_segments(environment, tmp_path):
    host = environment.start_host({"encoder.simulated_cost": "skip"})
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=8, size_bytes=500_000)
    film_id = host.add_film(environment.start_swarm(film.path).torrent_path)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", "360p"))
    host.wait_for_event("film_prepared")
    host.stop()
    next(host.data_directory.glob("segments/*/*/360p/2.seg")).unlink()
    host.start()

    wait_until(lambda: "only 3 of its 4 prepared" in run_on_host(host, "status").stderr, "the problem", 45)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", "360p"))
    assert "prepared segments" not in run_on_host(host, "status").stderr


def test_cancellation_just_after_a_finished_preparation_unpins_it(environment, tmp_path):
    host = environment.start_host({"encoder.simulated_cost": "skip"})
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=8, size_bytes=500_000)
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=500).torrent_path)
    path = f"/v1/films/{film_id}/prepare"
    host.call_api("POST", path, json={"renditions": [RENDITION]})
    wait_until(lambda: host.call_api("GET", f"{path}?renditions={RENDITION}")["saved_count"] == 4, "all segments")

    get_output(run_on_host(host, "prepare", film_id, "--cancel"))

    assert host.call_api("GET", f"/v1/films/{film_id}")["prepared_renditions"] == []
    assert not host.call_api("POST", path, json={"should_start": False})["is_running"]


def test_repeated_command_outdates_a_delayed_write_of_the_opposite_one(cluster, swarm):
    film_id = cluster.add_film(swarm.torrent_path)
    key = base64.b64encode(f"/playhead/v1/catalogue/{film_id}".encode()).decode()

    def get_revision():
        reply = send_request("POST", f"{cluster.etcd.url}/v3/kv/range", json={"key": key}).json()
        return int(reply["kvs"][0]["mod_revision"])

    for method in ("POST", "POST", "DELETE", "DELETE"):
        compared_revision = get_revision()
        cluster.hosts[0].call_api(method, f"/v1/films/{film_id}/prepare")
        assert get_revision() > compared_revision


@pytest.mark.parametrize("completion_observer", ["runner", "request", "none"])
def test_cancellation_keeps_an_earlier_rendition_pinned_while_its_segments_are_unreachable(
    environment, tmp_path, completion_observer
):
    host = environment.start_host({"encoder.simulated_cost": "skip", "encoder.simulated_byte_divisor": 100})
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=120, size_bytes=1_000_000)
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=500).torrent_path)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", RENDITION))
    if completion_observer == "runner":
        host.wait_for_event("film_prepared")
    elif completion_observer == "request":
        host.call_api("POST", f"/v1/films/{film_id}/prepare")
    host.stop()
    next(host.data_directory.glob(f"segments/*/*/{RENDITION}")).rename(tmp_path / "hidden")
    host.config["encoder.simulated_cost"] = "sleep"
    host.start()

    assert host.call_api("POST", f"/v1/films/{film_id}/prepare")["is_running"]
    host.call_api("DELETE", f"/v1/films/{film_id}/prepare")
    pinned_renditions = host.call_api("GET", f"/v1/films/{film_id}")["prepared_renditions"]
    assert RENDITION in pinned_renditions
    # The request before the restart may have completed other renditions.
    assert completion_observer == "request" or pinned_renditions == [RENDITION]

"""Films and saved segments while a fleet restarts, forms or changes its encoder profile."""

import dataclasses

import pytest

from harness.commands import get_output, run_on_host

RENDITION = "360p"


def list_saved_indexes(hosts):
    events = [event for host in hosts for event in host.list_events("segment_saved", rendition=RENDITION)]
    return sorted({event["index"] for event in events} - {-1})


def assert_served_by_every_host(cluster, film_id, film, indexes):
    viewing = cluster.hosts[0].open_viewing(film_id)
    assert len(viewing.base_urls) == len(cluster.hosts)
    for index in indexes:
        expected = film.compute_reference(RENDITION, index)
        for viewing.base_url in viewing.base_urls:
            assert viewing.fetch_segment(index) == expected


@pytest.mark.parametrize("kept_keys", [["data_dir", "listen"], ["data_dir"]], ids=["same_addresses", "new_addresses"])
def test_restarted_fleet_serves_every_saved_segment_without_a_swarm(
    environment, cluster, swarm, synthetic_film, kept_keys
):
    film_id = cluster.add_film(swarm.torrent_path)
    viewing = cluster.hosts[0].open_viewing(film_id)
    for index in range(0, 300, 62):
        viewing.seek(2 * index + 1)
        viewing.fetch_segment(index + 2)
    for process in [swarm, *cluster.hosts, cluster.etcd]:
        process.kill()
    indexes = list_saved_indexes(cluster.hosts)
    assert len(indexes) >= 5

    cluster.etcd.start()
    configs = [cluster.config | {key: host.config[key] for key in kept_keys} for host in cluster.hosts]
    cluster.hosts = [environment.start_host(config) for config in configs]
    cluster.wait_until_converged()
    assert_served_by_every_host(cluster, film_id, synthetic_film, indexes)
    assert not [event for event in cluster.list_events("segment_begun") if event["index"] in indexes]


def test_single_host_joins_a_fleet_with_its_films_and_segments(environment, host, swarm, film_id, synthetic_film):
    host.open_viewing(film_id).fetch_segment(4)
    host.stop()
    swarm.kill()
    indexes = list_saved_indexes([host])

    cluster = environment.start_cluster()
    host.config |= cluster.config
    host.start()
    assert cluster.hosts[0].wait_until_indexed(film_id)["state"] == "ready"
    host.stop()
    cluster.wait_until_converged()
    assert_served_by_every_host(cluster, film_id, synthetic_film, indexes)


def test_profiles_never_mix_and_a_film_moves_to_a_new_one(environment, sample_film):
    simulated_film = dataclasses.replace(sample_film, encoder="simulated")
    cluster = environment.start_cluster(1)
    cluster.hosts += [environment.start_host(cluster.config | {"encoder.backend": "x264"}) for _ in range(2)]
    cluster.wait_until_converged()
    old_host, *new_hosts = cluster.hosts
    film_id = cluster.add_film(environment.start_swarm(sample_film.path).torrent_path)
    assert_served_by_every_host(cluster, film_id, simulated_film, range(4))
    assert not any(host.list_events("segment_begun") for host in new_hosts)

    get_output(run_on_host(new_hosts[0], "move-profile", film_id))
    for host in reversed(cluster.hosts):
        assert host.wait_until_indexed(film_id)["state"] == "ready"
    assert_served_by_every_host(cluster, film_id, sample_film, range(4))
    init_segment = old_host.open_viewing(film_id).request_path(f"{RENDITION}/init.mp4").content
    assert init_segment == sample_film.compute_reference(RENDITION, None)

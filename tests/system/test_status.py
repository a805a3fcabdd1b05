"""`playhead status` and the health report that it shares with the operator page and the alerts."""

import json
import re
import secrets
import shutil

from harness import Host, make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host


def wait_for_problem(host, pattern):
    """Return the result of `playhead status` once it reports a problem that matches pattern."""

    def run_status():
        result = run_on_host(host, "status")
        return result if re.search(pattern, result.stderr) else None

    return wait_until(run_status, f"a problem that matches {pattern}")


def get_states(result):
    return dict(line.split()[:2] for line in result.stdout.splitlines()[1:])


def get_metric(host, name):
    return float(re.search(rf"^{name} (\S+)", host.send_request("GET", "/metrics").text, re.M)[1])


def test_killed_host_is_lost_until_it_is_forgotten_and_a_retired_one_is_not(environment):
    cluster = environment.start_cluster(config={"cluster.lease_s": 3})
    survivor, killed, retired = cluster.hosts
    get_output(run_on_host(survivor, "retire", retired.address))
    retired.stop()
    hosts = json.loads(get_output(run_on_host(survivor, "status", "--json")))
    assert {host["host"] for host in hosts} >= {survivor.address, killed.address}

    killed.kill()
    result = wait_for_problem(survivor, f"critical: host_lost {killed.address}")
    assert (result.returncode, get_states(result)) == (1, {survivor.address: "up", killed.address: "lost"})
    assert get_metric(survivor, "playhead_cluster_lost_hosts") == 1

    assert run_on_host(survivor, "status", "--forget", survivor.address).returncode != 0
    result = run_on_host(survivor, "status", "--forget", killed.address)
    assert (result.returncode, result.stderr, get_states(result)) == (0, "", {survivor.address: "up"})
    assert get_metric(survivor, "playhead_cluster_lost_hosts") == 0


def test_forgetting_an_unknown_host_fails_and_a_forgotten_one_succeeds(environment):
    survivor, killed = environment.start_cluster(2, {"cluster.lease_s": 3}).hosts
    killed.kill()
    wait_for_problem(survivor, f"critical: host_lost {killed.address}")

    for host in (survivor, environment.start_host()):
        result = run_on_host(host, "status", "--forget", "nonsense")
        assert result.returncode == 5 and "no lost host 'nonsense'" in result.stderr
    for _ in range(2):
        get_output(run_on_host(survivor, "status", "--forget", killed.address))


def test_host_that_missed_the_loss_of_the_data_of_etcd_reports_a_lost_host_at_its_start(environment):
    cluster = environment.start_cluster(config={"cluster.lease_s": 3})
    survivor, killed, restarted = cluster.hosts
    wait_until(lambda: (restarted.data_directory / "hosts").exists(), "the snapshot of the hosts")
    wait_until(lambda: killed.address.encode() in (restarted.data_directory / "hosts").read_bytes(), "its update")
    restarted.stop()
    cluster.etcd.kill()
    shutil.rmtree(cluster.etcd.data_directory)
    killed.kill()
    cluster.etcd.start()
    wait_for_problem(survivor, f"host_lost {killed.address}")
    restarted.config["cluster.lease_s"] = 600
    restarted.start()

    assert f"host_lost {killed.address}" in run_on_host(restarted, "status").stderr


def test_status_fails_while_etcd_is_down_and_a_host_does_not_answer(cluster):
    cluster.etcd.kill()
    assert wait_for_problem(cluster.hosts[0], "critical: etcd_unavailable .*etcd").returncode == 1
    cluster.hosts[1].kill()
    result = wait_for_problem(cluster.hosts[0], f"critical: host_unreachable {cluster.hosts[1].address}")
    assert [get_states(result)[host.address] for host in cluster.hosts] == ["up", "unreachable", "up"]


def test_status_names_a_different_secret(environment, tmp_path):
    cluster = environment.start_cluster(host_count=1)
    other_secret = tmp_path / "other-secret"
    other_secret.write_text(secrets.token_hex(32))
    stranger = Host(tmp_path, "stranger", cluster.config | {"secret_file": other_secret})
    environment.processes.append(stranger)
    stranger.spawn()
    result = wait_for_problem(cluster.hosts[0], f"host_unreachable {stranger.address}: .*cluster secret")
    assert result.returncode == 1


def test_reading_an_idle_film_shows_its_segments_and_starts_no_owner(environment, swarm):
    host = environment.start_host({"encoder.simulated_cost": "sleep"})
    film_id = host.add_film(swarm.torrent_path)
    host.open_viewing(film_id).fetch_segment(0)
    host.restart()
    owner_count = len(host.list_events("ownership_started"))
    assert host.call_api("GET", f"/v1/films/{film_id}/activity")["runs"] == []
    assert host.call_api("GET", f"/v1/films/{film_id}/saved")["saved"]["360p"][0]["begin"] == 0
    assert host.call_api("GET", "/v1/health")["active_films"] == []
    assert len(host.list_events("ownership_started")) == owner_count


def test_commands_api_and_metrics_agree_on_kept_films(environment, synthetic_film):
    size = synthetic_film.path.stat().st_size
    cluster = environment.start_cluster(2, {"cluster.lease_s": 3, "store.quota_bytes": 2 * size})
    host, other_host = cluster.hosts
    film_id = cluster.add_film(environment.start_swarm(synthetic_film.path, throughput_ratio=500).torrent_path)

    def wait_for_source(state, copy_count, listed_id=film_id):
        def get_source():
            source = host.call_api("GET", f"/v1/films/{listed_id}")["source"]
            return source if source and (source["state"], source["copy_count"]) == (state, copy_count) else None

        source = wait_until(get_source, f"the source to be {state}")
        row = next(line for line in get_output(run_on_host(host, "list")).splitlines() if line.startswith(listed_id))
        assert row.split()[3:7] == [state, f"{source['size_bytes'] / 1e6:.1f}", "MB", str(copy_count)]
        metric = rf'playhead_library_films\{{state="{state}"\}}'
        wait_until(lambda: sum(get_metric(each, metric) for each in cluster.list_running_hosts()) == 1, "the metric")
        wait_until(lambda: host.call_api("GET", "/v1/health")["counts"][f"{state}_films"] == 1, "the health report")
        return source

    assert wait_for_source("kept", 2)["stored_bytes"] == size
    result = wait_for_problem(host, "library: 60.* MB of 84.0 MB, 1 kept")
    assert result.returncode == 0 and len(result.stderr.splitlines()) == 1
    assert [line.split()[8] for line in result.stdout.splitlines()[1:]] == ["30.0", "30.0"]
    assert "source" not in host.call_api("GET", f"/v1/films/{film_id}", "viewer")

    large_film = make_synthetic_film(environment.directory / "Large.mkv", size_bytes=20_000_000)
    large_id = cluster.add_film(environment.start_swarm(large_film.path, throughput_ratio=500).torrent_path)
    wait_for_problem(host, "warning: film_not_kept Large: it does not fit")
    result = run_on_host(host, "keep", large_id)
    assert result.returncode == 1 and "does not fit" in result.stderr
    get_output(run_on_host(host, "release", film_id))
    wait_for_source("kept", 2, large_id)
    wait_for_source("not_kept", 0)

    other_host.kill()
    wait_for_source("degraded", 1, large_id)
    wait_for_problem(host, "warning: film_degraded Large")


def test_host_that_encodes_a_preparation_shows_its_work(host, film_id):
    get_output(run_on_host(host, "prepare", film_id, "--detach"))
    host.wait_for_event("segment_begun")
    (description,) = json.loads(get_output(run_on_host(host, "status", "--json")))
    assert description["load"]["run_count"] > 0 and description["load"]["committed_core_count"] > 0
    assert host.call_api("GET", "/v1/health")["counts"]["preparations"] == 1


def test_host_search_matches_the_address_as_typed(cluster):
    def list_hosts(query):
        return [row["host"] for row in cluster.hosts[0].call_api("GET", "/v1/hosts", params={"query": query})["hosts"]]

    addresses = list_hosts("")
    assert list_hosts(f" {addresses[1]} ") == [addresses[1]]
    assert list_hosts("127.0.0.2") == []


def test_keep_does_not_succeed_while_the_owner_is_silent(environment, synthetic_film):
    cluster = environment.start_cluster(2, {"cluster.lease_s": 120, "store.quota_bytes": 10_000_000})
    film_id = cluster.add_film(environment.start_swarm(synthetic_film.path, throughput_ratio=500).torrent_path)
    exit_codes = []
    for paused_host, other_host in (cluster.hosts, cluster.hosts[::-1]):
        wait_for_problem(other_host, "film_not_kept")
        paused_host.pause()
        exit_codes.append(run_on_host(other_host, "keep", film_id).returncode)
        paused_host.resume()
    assert set(exit_codes) <= {1, 3}


def test_library_use_includes_the_space_of_an_unfinished_download(environment, synthetic_film):
    host = environment.start_host()
    host.add_film(environment.start_swarm(synthetic_film.path, throughput_ratio=2).torrent_path)
    result = wait_for_problem(host, "library: 30.* MB of .*1 fetching")
    assert result.stdout.splitlines()[1].split()[8] == "30.0"
    assert host.call_api("GET", "/v1/health")["counts"]["store_library_bytes"] < 29_000_000

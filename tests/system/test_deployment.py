"""The files in packaging/ and the demo, with the real programs that they are written for."""

import json
import re
import sys
from pathlib import Path

import psutil
import yaml

from harness import Process, find_free_address, get_binary, get_json, run_command, send_request, wait_until
from harness import Viewing
from harness.http import is_healthy
from harness.nginx import PACKAGING_DIRECTORY, read_template, start_nginx

PROJECT_DIRECTORY = Path(__file__).parents[2]


def test_viewer_plays_through_the_nginx_recipe(environment, swarm, synthetic_film):
    address = find_free_address()
    host = environment.start_host({"public_url": f"https://{address}"})
    certificate = start_nginx(environment, address, host)

    body = {"film_id": host.add_film(swarm.torrent_path), "position_s": 100, "rendition": "360p"}
    headers = {"Authorization": f"Bearer {host.make_token('viewer')}"}
    opened = get_json(
        send_request("POST", f"https://{address}/v1/viewings", json=body, headers=headers, verify=certificate)
    )
    segment_url = f"{opened['base_urls'][0]}/360p/50.m4s?generation={opened['generation']}"
    assert segment_url.startswith(f"https://{address}/")
    segment = wait_until(lambda: send_request("GET", segment_url, verify=certificate), "the segment")
    assert segment.content == synthetic_film.compute_reference("360p", 50)
    assert send_request("GET", f"https://{address}/internal/rpc", verify=certificate).status_code == 404


def test_prometheus_scrapes_every_metric_that_the_alerts_use(environment, cluster, swarm, tmp_path):
    viewing = cluster.hosts[0].open_viewing(cluster.add_film(swarm.torrent_path))
    viewing.fetch_segment(0)
    viewing.request_segment(0, generation=0)
    viewing.send_statement(state="playing")
    for host in cluster.hosts:
        (tmp_path / "metrics").write_text(host.send_request("GET", "/metrics").text)
        run_command("sh", "-c", 'promtool check metrics < "$0"', tmp_path / "metrics")

    alerts = read_template("alerts.yml", {})
    (tmp_path / "alerts.yml").write_text(alerts)
    (tmp_path / "prometheus.yml").write_text(read_template("prometheus.yml", {"15s": "2s"}))
    (tmp_path / "playhead-token").write_text(cluster.hosts[0].make_token("admin"))
    (tmp_path / "playhead-hosts.json").write_text(json.dumps([{"targets": [host.address for host in cluster.hosts]}]))
    address = find_free_address()
    options = [
        f"--config.file={tmp_path}/prometheus.yml",
        f"--storage.tsdb.path={tmp_path}/tsdb",
        f"--web.listen-address={address}",
    ]
    environment.start_process(Process(["prometheus", *options], tmp_path / "prometheus.log"))
    wait_until(lambda: is_healthy(f"http://{address}/-/ready"), "Prometheus to start")

    def run_query(expression):
        return get_json(send_request("GET", f"http://{address}/api/v1/query", params={"query": expression}))["data"][
            "result"
        ]

    wait_until(lambda: run_query("sum(up) == 3"), "three hosts to be scraped")
    assert [name for name in set(re.findall(r"playhead_\w+", alerts)) if not run_query(name)] == []


def test_each_alert_fires_on_its_failure_and_none_on_a_healthy_fleet(tmp_path):
    healthy = {
        'playhead_encoder_jobs_total{outcome="cancelled"}': "0+10x15",
        'playhead_encoder_jobs_total{outcome="saved"}': "0+90x15",
        'playhead_wait_seconds_bucket{le="4"}': "0+200x15",
        'playhead_wait_seconds_bucket{le="6"}': "0+200x15",
        'playhead_wait_seconds_bucket{le="+Inf"}': "0+200x15",
        "playhead_active_runs": "2+0x15",
        "playhead_planned_playheads": "1+0x15",
        "playhead_planned_run_parts": "0+0x15",
        "playhead_longest_wait_seconds": "2+0x15",
        'playhead_refusals_total{code="over_capacity"}': "0+1x15",
        "playhead_cluster_hosts": "3+0x15",
        "playhead_cluster_etcd_connected": "1+0x15",
        "playhead_cluster_lost_hosts": "0+0x15",
        "playhead_cluster_suspected_hosts": "0+0x15",
        "playhead_store_failing": "0+0x15",
        "playhead_store_full": "0+0x15",
        "playhead_host_sick": "0+0x15",
        "playhead_swarm_unavailable_films": "0+0x15",
        "playhead_played_seconds_total": "0+6000x15",
        "playhead_stalled_seconds_total": "0+6x15",
        "playhead_defects_total": "0+0x15",
        'playhead_library_films{state="incomplete"}': "0+0x15",
        "playhead_library_films_at_risk": "0+0x15",
        "playhead_stalled_preparations": "0+0x15",
        "playhead_shared_links": "0+0x15",
        "playhead_starved_waits_total": "0+0x15",
    }
    failures = {
        "PlayheadDithering": {'playhead_encoder_jobs_total{outcome="saved"}': "0+0x15"},
        "PlayheadSeekStorm": {'playhead_wait_seconds_bucket{le="4"}': "0+100x15"},
        "PlayheadStrayEncoders": {"playhead_active_runs": "4+0x15"},
        "PlayheadOverCapacity": {'playhead_refusals_total{code="over_capacity"}': "0+240x15"},
        "PlayheadEtcdUnavailable": {"playhead_cluster_etcd_connected": "0+0x15"},
        "PlayheadHostLost": {"playhead_cluster_lost_hosts": "1+0x15"},
        "PlayheadHostUnreachable": {"playhead_cluster_suspected_hosts": "1+0x15"},
        "PlayheadDiskFailing": {"playhead_store_failing": "1+0x15"},
        "PlayheadDiskFull": {"playhead_store_full": "1+0x15"},
        "PlayheadHostSick": {"playhead_host_sick": "1+0x15"},
        "PlayheadHostSlow": {'playhead_host_slow{resource="disk"}': "1+0x15"},
        "PlayheadSwarmDead": {"playhead_swarm_unavailable_films": "1+0x15"},
        "PlayheadStalls": {"playhead_stalled_seconds_total": "0+120x15"},
        "PlayheadDefects": {"playhead_defects_total": "0+0x5 1+0x9"},
        "PlayheadFilmIncomplete": {
            'playhead_library_films{state="incomplete"}': "1+0x15",
            "playhead_library_films_at_risk": "1+0x15",
        },
        "PlayheadFilmAtRisk": {"playhead_library_films_at_risk": "1+0x15"},
        "PlayheadPreparationStalled": {"playhead_stalled_preparations": "1+0x15"},
        "PlayheadLinkShared": {"playhead_shared_links": "1+0x15"},
        "PlayheadStarvedWaits": {"playhead_starved_waits_total": "0+0x10 1+0x4"},
        None: {},
    }
    further_cases = [
        ("PlayheadSeekStorm", {"playhead_longest_wait_seconds": "0+60x15"}),
        (None, {"playhead_active_runs": "3+0x15", "playhead_planned_run_parts": "2+0x15"}),
    ]
    tests = [
        {
            "interval": "1m",
            "input_series": [{"series": series, "values": values} for series, values in (healthy | changes).items()],
            "promql_expr_test": [
                {
                    "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                    "eval_time": "15m",
                    "exp_samples": [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else [],
                }
            ],
        }
        for alert, changes in [*failures.items(), *further_cases]
    ]
    (tmp_path / "tests.yml").write_text(
        yaml.safe_dump({"rule_files": [str(PACKAGING_DIRECTORY / "alerts.yml")], "tests": tests})
    )
    assert b"SUCCESS" in run_command("promtool", "test", "rules", tmp_path / "tests.yml")


def test_installed_demo_serves_a_film_and_leaves_nothing_behind(environment, sample_film, tmp_path):
    run_command("cmake", "--install", get_binary("playhead").parents[1], "--prefix", tmp_path / "installed")
    command = [
        sys.executable,
        PROJECT_DIRECTORY / "scripts/demo.py",
        "--bin-dir",
        tmp_path / "installed/bin",
        sample_film.path,
    ]
    demo = environment.start_process(Process(command, tmp_path / "demo.log"))
    try:
        pattern = re.compile(r"Player: +(\S+)/#token=(\S+)&film=(\S+).*logs are in (\S+)\. ", re.DOTALL)
        url, token, film_id, directory = wait_until(
            lambda: pattern.search(demo.read_log()), "the player's URL"
        ).groups()
        assert send_request("GET", url).headers["Content-Type"].startswith("text/html")
        body = {"film_id": film_id, "position_s": 0, "rendition": "360p"}
        opened = get_json(
            send_request("POST", f"{url}/v1/viewings", json=body, headers={"Authorization": f"Bearer {token}"})
        )
        assert len(opened["base_urls"]) == 3
        assert Viewing(opened, 0, "360p").fetch_segment(0) == sample_film.compute_reference("360p", 0)
        descendants = psutil.Process(demo.pid).children(recursive=True)
    finally:
        demo.stop()
    assert psutil.wait_procs(descendants, timeout=60)[1] == []
    assert not Path(directory).exists()

"""What hosts cost an etcd that requires a login, and what they may ask of it."""

import json
import time

import pytest

from harness import Etcd, Host, wait_until
from harness.commands import run_on_host
from harness.etcd_proxy import EtcdProxy, enable_etcd_authentication

LOGIN_PATH = "/v3/auth/authenticate"


@pytest.fixture
def etcd(environment):
    etcd = environment.start_process(Etcd(environment.directory, "etcd"))
    enable_etcd_authentication(["etcdctl", "--endpoints", etcd.url])
    return etcd


@pytest.fixture
def proxy(etcd):
    with EtcdProxy(etcd.url) as proxy:
        yield proxy
        proxy.shutdown()


@pytest.fixture
def config(environment, proxy):
    password_file = environment.directory / "password"
    password_file.write_text("host-password")
    return {"cluster.etcd": [proxy.url], "cluster.etcd_user": "playhead", "cluster.etcd_password_file": password_file}


def spawn_host(environment, config):
    host = Host(environment.directory, "host", config)
    environment.processes.append(host)
    host.spawn()
    return host


def test_token_is_kept_through_an_outage(environment, etcd, proxy, config):
    host = environment.start_host(config)
    login_count = proxy.request_counts[LOGIN_PATH]
    connection_count = len(host.list_events("etcd_connected"))
    failure_count = len(host.list_events("etcd_unavailable"))
    etcd.pause()
    wait_until(lambda: len(host.list_events("etcd_unavailable")) > failure_count, "a timeout")
    etcd.resume()
    wait_until(lambda: len(host.list_events("etcd_connected")) > connection_count, "the host to connect again")
    assert proxy.request_counts[LOGIN_PATH] == login_count


def test_login_that_is_slower_than_a_request_timeout_is_sent_once(environment, proxy, config):
    proxy.interceptors[LOGIN_PATH] = lambda: time.sleep(6)
    spawn_host(environment, config).wait_for_event("etcd_connected")
    assert proxy.request_counts[LOGIN_PATH] == 1


def test_refused_login_is_repeated_with_an_exponential_backoff(environment, proxy, config):
    spawn_host(environment, config | {"cluster.etcd_user": "root"})
    wait_until(lambda: proxy.request_counts[LOGIN_PATH] >= 1, "the first login")
    start_time = time.monotonic()
    wait_until(lambda: proxy.request_counts[LOGIN_PATH] >= 5, "the fifth login")
    # The last three delays are at least 1, 2 and 4 s.
    assert time.monotonic() - start_time > 6


def test_full_etcd_is_reported_if_its_status_needs_the_root_role(environment, proxy, config):
    """The replies are those of etcd 3.5.29."""
    refusal = {"error": "etcdserver: permission denied", "code": 7, "message": "etcdserver: permission denied"}
    proxy.interceptors["/v3/maintenance/status"] = lambda: (403, json.dumps(refusal))
    proxy.interceptors["/health"] = lambda: (503, json.dumps({"health": "false", "reason": "ALARM NOSPACE"}))
    host = environment.start_host(config)
    wait_until(lambda: "--quota-backend-bytes" in run_on_host(host, "status").stderr, "status to report the quota")


def test_relay_replaces_a_silent_watch_after_an_overwrite(environment, proxy, config):
    """The key count does not change, so only the revision of the topic's marker key shows the write."""
    writer = environment.start_host(config)
    film_id = writer.call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{1:040x}"})["film_id"]
    # A header without its body: the watches of the second host stay open and report nothing.
    proxy.interceptors["/v3/watch"] = lambda: (200, None)
    reader = environment.start_host(config)
    wait_until(lambda: film_id in reader.send_request("GET", "/v1/films").text, "the film at the second host")
    del proxy.interceptors["/v3/watch"]
    writer.call_api("PATCH", f"/v1/films/{film_id}", json={"title": "New title"})
    wait_until(lambda: "New title" in reader.send_request("GET", "/v1/films").text, "the title at the second host")
    assert reader.list_events("etcd_watch_stalled", topic="catalogue")

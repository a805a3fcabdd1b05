"""Ending the access of a member or a link, on real hosts."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.parse import urljoin

import jwt
import pytest
import requests

from harness import send_request, wait_until
from harness.commands import get_output, run_on_host, run_playhead

SEGMENT = "360p/0.m4s"


def make_link(host, film_id, token):
    command = ["link", film_id, "--rendition", "360p", "--server", host.url]
    return get_output(run_playhead(*command, PLAYHEAD_TOKEN=token)).strip()


def get_reason(response):
    return "ok" if response.ok else response.json().get("reason", response.json()["error"])


def try_token(host, token):
    return get_reason(send_request("GET", f"{host.url}/v1/films", headers={"Authorization": f"Bearer {token}"}))


def try_token_once_started(host, token):
    with suppress(requests.ConnectionError):
        return (reason := try_token(host, token)) != "host_unreachable" and reason


def try_link(link):
    return get_reason(send_request("GET", urljoin(link, SEGMENT)))


def test_credential_is_refused_as_a_member_name(host, film_id):
    token = host.make_token("viewer", "--member", "ada")
    for credential in (token, f"{host.url}/#token={token}", make_link(host, film_id, token)):
        result = run_on_host(host, "revoke", "--member", credential)
        assert result.returncode != 0
        assert "give the member's name" in result.stderr
    assert try_token(host, token) == "ok"


def test_member_is_revoked_on_a_single_host_and_admitted_by_a_new_token(host, film_id):
    name = 'Zoë "Z" <zoe@club>'
    token, other_token = (host.make_token("viewer", "--member", member) for member in (name, "bo"))
    link, other_link = (make_link(host, film_id, each) for each in (token, other_token))
    assert try_link(link) == "ok"
    for worker in host.list_encoders():
        worker.suspend()

    with ThreadPoolExecutor() as executor:
        held = executor.submit(send_request, "GET", urljoin(link, "360p/250.m4s"))
        wait_until(lambda: "playhead_held_requests 1" in host.send_request("GET", "/metrics").text, "a held request")
        get_output(run_on_host(host, "revoke", "--member", name))
        assert get_reason(held.result()) == "member_revoked"

    host.kill()
    host.start()
    assert (try_token(host, token), try_link(link)) == ("member_revoked", "member_revoked")
    assert try_link(other_link) == "ok"
    assert try_link(make_link(host, film_id, host.make_token("viewer", "--member", name))) == "ok"
    assert try_link(link) == "member_revoked"
    assert host.list_events("viewing_opened", member=name) and host.list_events("access_revoked", member=name)
    for credential in (token, link.split("/")[-2]):
        assert credential[-30:] not in host.read_log()


def test_revocations_survive_old_and_empty_disks_and_an_etcd_outage(cluster, swarm, tmp_path):
    film_id = cluster.add_film(swarm.torrent_path)
    token = cluster.hosts[0].make_token("viewer", "--member", "ada")
    other_token = cluster.hosts[0].make_token("viewer", "--member", "bo")
    deleted, revoked, kept = (make_link(cluster.hosts[0], film_id, other_token) for _ in range(3))
    for host in cluster.hosts:
        host.stop()
        shutil.copytree(host.data_directory, tmp_path / f"old-{host.data_directory.name}")
        host.start()

    def assert_all_ended():
        assert [try_token(host, token) for host in cluster.hosts] == ["member_revoked"] * 3
        assert [try_link(link) for link in (deleted, revoked)] == ["link_revoked"] * 2
        assert send_request("GET", kept).ok

    assert send_request("DELETE", urljoin(deleted, ".").rstrip("/")).status_code == 200
    get_output(run_on_host(cluster.hosts[1], "revoke", "--link", revoked))
    get_output(run_on_host(cluster.hosts[2], "revoke", "--member", "ada"))
    wait_until(lambda: all(try_token(host, token) != "ok" for host in cluster.hosts), "the revocation", 5)
    assert_all_ended()

    for host in cluster.hosts:
        host.kill()
        shutil.rmtree(host.data_directory)
    for host in cluster.hosts:
        host.start()
    cluster.wait_until_converged()
    assert_all_ended()

    cluster.etcd.kill()
    for host in cluster.hosts:
        host.kill()
        shutil.rmtree(host.data_directory)
        shutil.copytree(tmp_path / f"old-{host.data_directory.name}", host.data_directory)
        host.start()
        assert_all_ended()

    result = run_on_host(cluster.hosts[0], "revoke", "--member", "bo")
    assert result.returncode == 3 and "etcd has not stored it yet" in result.stderr
    wait_until(lambda: all(try_token(host, other_token) == "member_revoked" for host in cluster.hosts), "its spread")


def test_revocation_cuts_a_reply_that_is_being_streamed(environment, host, synthetic_film):
    film_id = host.add_film(environment.start_swarm(synthetic_film.path, throughput_ratio=500).torrent_path)
    link = get_output(run_on_host(host, "link", film_id, "--original")).strip()
    parts = send_request("GET", link, stream=True).iter_content(65536)
    size = len(next(parts))

    get_output(run_on_host(host, "revoke", "--link", link))

    with suppress(requests.RequestException):
        for part in parts:
            size += len(part)
    # The sockets' buffers hold a few megabytes.
    assert size < synthetic_film.path.stat().st_size // 2
    assert get_reason(send_request("GET", link)) == "link_revoked"


def test_revoke_command_names_what_is_wrong(host):
    assert run_on_host(host, "revoke").returncode == 2
    assert run_on_host(host, "revoke", "--member", "ada", "--link", "x").returncode == 2
    assert run_on_host(host, "revoke", "--link", f"{host.url}/v1/viewings/x/master.m3u8").returncode == 5
    assert run_on_host(host, "revoke", "--member", "ada", role="viewer").returncode == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that the token precedes its iat")
def test_postdated_token_that_no_host_has_seen_is_revoked(host):
    claims = {"sub": "ada", "iat": time.time() + 61, "exp": time.time() + 600}
    token = jwt.encode(claims, host.make_token("viewer", "--print-key"))
    host.call_api("POST", "/v1/revocations", json={"member": "ada"})
    time.sleep(2)
    assert try_token(host, token) == "member_revoked"


@pytest.mark.xfail(raises=AssertionError, reason="no other clock shows that the token is not postdated")
def test_only_host_with_its_clock_behind_ends_no_valid_token(host):
    key = host.make_token("viewer", "--print-key")
    host.call_api("POST", "/v1/revocations", json={"member": "ada"})
    site_time_s = time.time() + 63
    token = jwt.encode({"sub": "ada", "iat": site_time_s, "exp": site_time_s + 600}, key)
    try_token(host, token)
    time.sleep(4)
    assert try_token(host, token) == "ok"


def test_revocation_that_only_etcd_holds_is_enforced_while_etcd_is_down(environment, tmp_path):
    cluster = environment.start_cluster(2)
    first, second = cluster.hosts
    token = first.make_token("viewer", "--member", "ada")
    second.kill()
    first.kill()
    shutil.copytree(first.data_directory, tmp_path / "old-disk")
    first.start()
    first.call_api("POST", "/v1/revocations", json={"member": "ada"})
    first.kill()
    shutil.rmtree(first.data_directory)
    shutil.copytree(tmp_path / "old-disk", first.data_directory)
    cluster.etcd.stop()
    first.spawn()
    second.spawn()
    for host in cluster.hosts:
        reason = wait_until(lambda member=host: try_token_once_started(member, token), "the host to start")
        assert reason != "ok"
    # Both have answered each other by now.
    assert [try_token(host, token) for host in cluster.hosts] == ["no_quorum"] * 2

    cluster.etcd.start()

    for host in cluster.hosts:
        wait_until(lambda member=host: try_token(member, token) == "member_revoked", "the revocation")

"""A fleet with a real etcd that stops, loses its data, loses a member or requires credentials."""

import json
import shutil
import socket
import subprocess
import time
from urllib.parse import urlsplit

import pytest

from harness import Cluster, Etcd, Host, run_command, wait_until
from harness.commands import get_output, run_on_host
from harness.etcd_proxy import enable_etcd_authentication

RENDITION = "360p"


def set_option(etcd, name, value):
    if name in etcd.command:
        etcd.command[etcd.command.index(name) + 1] = value
    else:
        etcd.command += [name, value]


def start_unready_host(environment, config):
    """Start a host with an empty disk that cannot join its fleet, so that it lacks the revocations."""
    host = Host(environment.directory, "unready-host", config)
    environment.processes.append(host)
    host.spawn()
    host.wait_for_event("serving_from_snapshots")
    wait_until(lambda: host.send_request("GET", "/healthz").json().get("error") == "no_quorum", "a refusal of /healthz")
    return host


def add_magnet(host, number):
    return host.call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{number:040x}"})["film_id"]


def wait_for_film(host, film_id):
    wait_until(lambda: film_id in host.send_request("GET", "/v1/films").text, f"{film_id} in the list of films")


def assert_no_host_was_dropped(cluster):
    assert all(event["removed_count"] == 0 for event in cluster.list_events("hosts_changed"))


def test_opens_seeks_and_playback_continue_while_etcd_is_stopped_for_a_minute(cluster, swarm, synthetic_film):
    film_id = cluster.add_film(swarm.torrent_path)
    playing_viewing = cluster.hosts[0].open_viewing(film_id)
    cluster.etcd.kill()
    cluster.hosts[2].restart()

    end_time = time.monotonic() + 60
    for index in range(30):
        playing_viewing.send_statement(position_s=2 * index, state="playing")
        assert playing_viewing.fetch_segment(index) == synthetic_film.compute_reference(RENDITION, index)
        viewing = cluster.hosts[index % 3].open_viewing(film_id)
        target_index = 290 - 8 * index
        viewing.seek(2 * target_index + 1)
        assert viewing.fetch_segment(target_index) == synthetic_film.compute_reference(RENDITION, target_index)
        viewing.close()
        time.sleep(max(0, end_time - time.monotonic()) / (30 - index))

    cluster.etcd.start()
    wait_for_film(cluster.hosts[2], add_magnet(cluster.hosts[0], 1))
    assert_no_host_was_dropped(cluster)


def test_host_that_is_slow_to_start_refuses_requests_instead_of_holding_them(environment):
    host = environment.start_host()
    host.kill()
    with socket.create_server(("127.0.0.1", 0)) as silent_etcd:
        host.config["cluster.etcd"] = [f"http://127.0.0.1:{silent_etcd.getsockname()[1]}"] * 10
        host.spawn()
        wait_until(lambda: len(host.list_events("listening")) == 2, "the host to listen again")
        response = host.send_request("GET", "/v1/films")
    assert response.status_code == 503
    assert response.json()["error"] == "host_unreachable"
    assert "Retry-After" in response.headers


def test_restoring_the_catalogue_interrupts_no_viewer(environment, cluster, swarm, synthetic_film):
    film_id = cluster.add_film(swarm.torrent_path)
    viewing = cluster.hosts[0].open_viewing(film_id)
    first_segment = viewing.fetch_segment(0)

    def assert_viewer_is_served_without_a_retry():
        viewing.send_statement(state="paused")
        assert viewing.request_segment(0).content == first_segment

    cluster.etcd.kill()
    shutil.rmtree(cluster.etcd.data_directory)
    cluster.etcd.start()
    wait_for_film(cluster.hosts[0], add_magnet(cluster.hosts[1], 1))
    assert_viewer_is_served_without_a_retry()

    export_path = environment.directory / "catalogue.jsonl"
    export_path.write_text(get_output(run_on_host(cluster.hosts[1], "catalogue", "export")))
    get_output(run_on_host(cluster.hosts[2], "catalogue", "restore", export_path))
    assert_viewer_is_served_without_a_retry()
    assert_no_host_was_dropped(cluster)
    assert not cluster.list_events("segment_removed", reason="film_removed")

    for host in cluster.hosts:
        host.stop()
    new_viewing = environment.start_host(cluster.config).open_viewing(film_id, 301)
    assert new_viewing.fetch_segment(150) == synthetic_film.compute_reference(RENDITION, 150)


def test_fleet_follows_changes_while_any_one_member_is_paused(environment):
    members = [Etcd(environment.directory, f"member-{index}") for index in range(3)]
    peer_urls = [member.command[member.command.index("--listen-peer-urls") + 1] for member in members]
    for index, member in enumerate(members):
        set_option(member, "--name", str(index))
        set_option(member, "--initial-cluster", ",".join(f"{name}={url}" for name, url in enumerate(peer_urls)))
        environment.processes.append(member)
        member.spawn()
    members[0].wait_until_ready()
    hosts = [environment.start_host({"cluster.etcd": [member.url for member in members]}) for _ in range(2)]

    for number, member in enumerate(members, 1):
        member.pause()
        wait_for_film(hosts[1], add_magnet(hosts[0], number))
        member.resume()


def test_paused_host_catches_up_after_etcd_has_restarted_and_compacted(environment):
    cluster = environment.start_cluster(2)
    cluster.hosts[1].pause()
    cluster.etcd.kill()
    cluster.etcd.start()
    film_ids = [add_magnet(cluster.hosts[0], number) for number in range(1, 6)]
    run_command("etcdctl", "--endpoints", cluster.etcd.url, "compaction", "--physical", "12")
    cluster.hosts[1].resume()
    for film_id in film_ids:
        wait_for_film(cluster.hosts[1], film_id)


def test_full_etcd_is_named_and_the_documented_steps_recover_it(environment):
    etcd = Etcd(environment.directory, "etcd")
    set_option(etcd, "--quota-backend-bytes", str(4 * 2**20))
    config = {"cluster.etcd": [environment.start_process(etcd).url]}
    host = environment.start_host(config)
    film_id = add_magnet(host, 1)
    etcdctl = ["etcdctl", "--endpoints", etcd.url]
    while subprocess.run([*etcdctl, "put", "filler", "x" * 100_000], capture_output=True).returncode == 0:
        pass

    wait_until(lambda: "--quota-backend-bytes" in run_on_host(host, "status").stderr, "status to report the quota")
    assert run_on_host(host, "status").returncode != 0
    assert "--quota-backend-bytes" in run_on_host(host, "remove", film_id).stderr
    new_host = start_unready_host(environment, config)
    assert "--quota-backend-bytes" in new_host.wait_for_event("etcd_unavailable")["reason"]

    status = json.loads(run_command(*etcdctl, "endpoint", "status", "--write-out", "json"))
    run_command(*etcdctl, "compaction", "--physical", str(status[0]["Status"]["header"]["revision"]))
    run_command(*etcdctl, "defrag", "--cluster")
    run_command(*etcdctl, "alarm", "disarm")
    new_host.wait_until_ready()
    wait_for_film(new_host, film_id)
    get_output(run_on_host(host, "remove", film_id))
    wait_until(lambda: "etcd_unavailable" not in run_on_host(host, "status").stderr, "the problem to end")


class SecureEtcd(Etcd):
    """Requires TLS with a client certificate, and a user that may use only the fleet's keys."""

    def __init__(self, directory):
        super().__init__(directory, "etcd")
        self.url = self.url.replace("http:", "https:")
        self.certificate_file, self.key_file = directory / "certificate.pem", directory / "key.pem"
        # etcd's JSON gateway refuses a client certificate that has a common name.
        subject = ["-subj", "/O=Playhead", "-addext", f"subjectAltName=IP:{urlsplit(self.url).hostname}"]
        files = ["-out", self.certificate_file, "-keyout", self.key_file]
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", *subject, *files)
        set_option(self, "--listen-client-urls", self.url)
        set_option(self, "--advertise-client-urls", self.url)
        self.command += ["--cert-file", self.certificate_file, "--key-file", self.key_file]
        self.command += ["--trusted-ca-file", self.certificate_file, "--client-cert-auth"]
        self.etcdctl = ["etcdctl", "--endpoints", self.url, "--cacert", self.certificate_file]
        self.etcdctl += ["--cert", self.certificate_file, "--key", self.key_file]

    def is_ready(self):
        return subprocess.run([*self.etcdctl, "member", "list"], capture_output=True).returncode == 0

    def enable_authentication(self):
        enable_etcd_authentication(self.etcdctl)
        self.etcdctl += ["--user", "root:root-password"]


@pytest.fixture
def secure_cluster(environment):
    etcd = environment.start_process(SecureEtcd(environment.directory))
    etcd.enable_authentication()
    password_file = environment.directory / "password"
    password_file.write_bytes(b"host-password\r\n")
    config = {
        "cluster.etcd": [etcd.url],
        "cluster.etcd_ca_file": etcd.certificate_file,
        "cluster.etcd_certificate_file": etcd.certificate_file,
        "cluster.etcd_key_file": etcd.key_file,
        "cluster.etcd_user": "playhead",
        "cluster.etcd_password_file": password_file,
    }
    return Cluster(etcd, config)


def test_fleet_uses_tls_and_shares_two_logins_after_etcd_restarts(environment, secure_cluster):
    hosts = secure_cluster.hosts = [environment.start_host(secure_cluster.config) for _ in range(4)]
    secure_cluster.wait_until_converged()
    wait_for_film(hosts[1], add_magnet(hosts[0], 1))
    secure_cluster.etcd.kill()
    secure_cluster.etcd.start()
    for number, host in enumerate(hosts, 2):
        wait_for_film(hosts[1], add_magnet(host, number))

    login_counts = sorted(len(host.list_events("etcd_logged_in")) for host in hosts)
    # A host with an empty disk knows no other host at its start, so it logs in once.
    assert login_counts[:2] == [1, 1] and login_counts[2] > 1


def test_fleet_uses_an_empty_etcd_before_and_after_it_has_users_again(environment, secure_cluster):
    hosts = secure_cluster.hosts = [environment.start_host(secure_cluster.config) for _ in range(3)]
    secure_cluster.wait_until_converged()
    etcd = secure_cluster.etcd
    etcd.kill()
    shutil.rmtree(etcd.data_directory)
    etcd.etcdctl = etcd.etcdctl[:-2]
    etcd.start()
    for number, host in enumerate(hosts):
        wait_for_film(hosts[1], add_magnet(host, number))
    etcd.enable_authentication()
    for number, host in enumerate(hosts, len(hosts)):
        wait_for_film(hosts[1], add_magnet(host, number))


def test_host_with_a_wrong_password_gets_no_token_from_other_hosts(environment, secure_cluster):
    hosts = secure_cluster.hosts = [environment.start_host(secure_cluster.config) for _ in range(3)]
    secure_cluster.wait_until_converged()
    wrong_password_file = environment.directory / "wrong-password"
    wrong_password_file.write_text("wrong-password")
    # Two of the hosts issue tokens, and the third asks them.
    for host in hosts:
        password_file = host.config["cluster.etcd_password_file"]
        host.kill()
        host.config["cluster.etcd_password_file"] = wrong_password_file
        host.spawn()
        wait_until(
            lambda: any("authentication failed" in event["reason"] for event in host.list_events("etcd_unavailable")),
            "etcd to refuse the login",
        )
        host.kill()
        host.config["cluster.etcd_password_file"] = password_file
        host.start()


def test_host_replaces_a_token_whose_raft_index_a_restored_etcd_has_not_reached(environment, secure_cluster):
    etcd = secure_cluster.etcd
    shutil.copytree(etcd.data_directory, environment.directory / "backup")
    # Each command logs in, which advances the Raft index.
    for number in range(30):
        run_command(*etcd.etcdctl, "put", f"key{number}", "value")
    host = environment.start_host(secure_cluster.config)
    etcd.kill()
    shutil.rmtree(etcd.data_directory)
    shutil.move(environment.directory / "backup", etcd.data_directory)
    etcd.start()
    wait_until(lambda: len(host.list_events("etcd_connected")) > 1, "the host to connect again")
    wait_for_film(host, add_magnet(host, 1))


def test_command_succeeds_after_a_new_user_has_invalidated_the_hosts_jwt(environment, secure_cluster):
    etcd = secure_cluster.etcd
    public_key_file = environment.directory / "public.pem"
    run_command("openssl", "rsa", "-in", etcd.key_file, "-pubout", "-out", public_key_file)
    etcd.stop()
    set_option(etcd, "--auth-token", f"jwt,pub-key={public_key_file},priv-key={etcd.key_file},sign-method=RS256")
    etcd.start()
    host = environment.start_host(secure_cluster.config)
    film_id = add_magnet(host, 1)

    # A background request may renew the token first.
    for number in range(3):
        run_command(*etcd.etcdctl, "user", "add", f"user{number}:password")
        assert host.send_request("PATCH", f"/v1/films/{film_id}", json={"title": f"T{number}"}).ok


@pytest.mark.parametrize(
    "change, expected_reason",
    [({"cluster.etcd_user": "root"}, "authentication failed"), ({"cluster.etcd_ca_file": ""}, "verify failed")],
)
def test_wrong_credentials_are_named(environment, secure_cluster, change, expected_reason):
    host = start_unready_host(environment, secure_cluster.config | change)
    assert expected_reason in host.wait_for_event("etcd_unavailable")["reason"]
    assert "host-password" not in host.read_log()

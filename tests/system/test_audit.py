"""A short run of the independent audit on one machine."""

import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import Process, find_free_address, get_binary, run_command

PHASES = "active:12,overload:8,quiet:12,faults:30,active:5,restart:120"
SETUP_DURATION_S = 10
SWARM_ADDRESS = "127.1.0.254"
HOST_CONFIG = f"""
log_level = "debug"
encoder = {{ backend = "simulated", simulated_cost = "sleep", cores = 4 }}
swarm = {{ loopback_only = true, allowed_networks = ["{SWARM_ADDRESS}"] }}
"""


@pytest.fixture
def secret_file(environment, monkeypatch):
    path = environment.directory / "secret"
    token = run_command(get_binary("playhead"), "token", "--role", "admin", "--secret-file", path)
    monkeypatch.setenv("PLAYHEAD_TOKEN", token.decode().strip())
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    return path


def make_audit_command(*arguments):
    return [sys.executable, "-m", "audit", *map(str, arguments)]


def start_audited_host(environment, run_directory, address, run_options, serve_options):
    directory = run_directory / address
    options = ["--address", address, "--data-dir", directory / "data", "--output-dir", directory / "output"]
    command = make_audit_command("host", *run_options, *options, "--fault-interval-s", 15, "--")
    command += [get_binary("playhead"), "serve", "--listen", address, *serve_options]
    return environment.start_process(Process(command, run_directory / f"{address}.log"))


def test_promises_hold_under_load_and_faults(environment, secret_file, tmp_path):
    directory = tmp_path / "run"
    directory.mkdir()
    bin_directory, films = get_binary("playhead").parent, directory / "films"
    run_command(*make_audit_command("films", films, "--bin-dir", bin_directory, "--duration-s", 120, "--height", 480))
    config_path, etcd_url = directory / "host.toml", f"http://{find_free_address()}"
    config_path.write_text(HOST_CONFIG)
    serve_options = ["--config", config_path, "--secret-file", secret_file, "--etcd", etcd_url]
    run_options = ["--start-time", time.time() + SETUP_DURATION_S, "--phases", PHASES]
    addresses = [find_free_address() for _ in range(3)]

    options = ["--bin-dir", bin_directory, "--etcd", etcd_url, "--swarm-address", SWARM_ADDRESS, "--host", addresses[0]]
    options += ["--films", films / "synthetic.mkv", films / "release.mkv", "--archived-film", films / "archived.mkv"]
    options += ["--trashed-films", films / "trashed-early", films / "trashed-late"]
    options += ["--download-duration-s", 5, "--output-dir", directory / "services"]
    services = environment.start_process(
        Process(make_audit_command("services", *run_options, *options), directory / "services.log")
    )
    supervisors = [
        start_audited_host(environment, directory, address, run_options, serve_options) for address in addresses
    ]
    options = ["--viewers", 6, "--crowd-size", 4, "--hosts", *addresses, "--services-dir", directory / "services"]
    subprocess.check_call(make_audit_command("client", *run_options, *options, "--output-dir", directory / "client"))
    assert [supervisor.stop() for supervisor in supervisors] == [0, 0, 0]
    services.stop()

    options = ["--bin-dirs", bin_directory, "--film-dir", films, "--reference-cache", directory / "references"]
    command = make_audit_command("check", directory, *options, "--encoder-options=--encoder simulated")
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    (directory / "report.json").write_text(json.dumps(report, indent=2))
    assert not report["violations"], json.dumps(report["violations"], indent=2)
    coverage = report["coverage"]
    assert coverage["compared_replies"] > 0
    assert coverage["superseded_requests"]["sent_afterwards"] > 0
    assert coverage["refetched"]["fleet_restart"]["requested"] > 0
    assert coverage["compared_replies_by_rendition"].keys() > {"source", "audio-0", "audio-1", "subtitles-0"}
    assert coverage["compared_link_replies"].keys() > {"original"}
    assert coverage["confirmed_revocations"] > 0 and coverage["requests_after_revocation"] > 0
    assert coverage["compared_chunks"] > 0
    assert coverage["max_workers"] == 3
    assert coverage["faults"].keys() > {"fleet_restart"}
    assert coverage["confirmed_film_commands"].keys() >= {"remove", "undelete", "release", "keep"}
    # The faults may destroy every other film, but trashed-late is added after them.
    assert coverage["undeleted_films_read"] > 0
    assert coverage["whole_files_read"] + coverage["destroyed_films"] > 0

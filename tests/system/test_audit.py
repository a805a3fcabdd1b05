"""A short run of the independent audit on one machine."""

import json
import shlex
import subprocess
import sys
import time
from pathlib import Path

import pytest

from audit.schedule import parse_phases
from harness import Etcd, Process, find_free_address, get_binary, make_synthetic_film, run_command, wait_until
from harness.films import Film
from harness.http import is_healthy

PHASES = "active:10,quiet:12,faults:30,active:5,restart:120"
SETUP_DURATION_S = 8


@pytest.fixture
def secret_file(environment, monkeypatch):
    path = environment.directory / "secret"
    token = run_command(get_binary("playhead"), "token", "--role", "admin", "--secret-file", path)
    monkeypatch.setenv("PLAYHEAD_TOKEN", token.decode().strip())
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    return path


def make_audit_command(*arguments):
    return [sys.executable, "-m", "audit", *map(str, arguments)]


def make_film_with_tracks(directory):
    """Return an H.264 film with keyframes 6 s apart, an audio track and a subtitle track."""
    cues = (f"{minute + 1}\n00:0{minute}:01,000 --> 00:0{minute}:50,000\nCue {minute}\n" for minute in range(3))
    (directory / "cues.srt").write_text("\n".join(cues))
    inputs = "-f lavfi -i testsrc2=s=160x90:r=12:d=180,scale=854:480:flags=neighbor -f lavfi -i sine=r=8000:d=180 -i"
    options = "-c:v libx264 -preset ultrafast -g 72 -sc_threshold 0 -b:v 300k -c:a aac -b:a 16k -c:s srt"
    path = directory / "tracks.mkv"
    run_command("ffmpeg", "-v", "error", *inputs.split(), directory / "cues.srt", *options.split(), path)
    return Film(path, "simulated")


def start_audited_host(environment, address, run_options, serve_options):
    directory = environment.directory / address
    options = ["--address", address, "--data-dir", directory / "data", "--output-dir", directory / "output"]
    command = make_audit_command("host", *run_options, *options, "--fault-interval-s", 15, "--")
    command += [get_binary("playhead"), "serve", "--loopback-only", "--listen", address, *serve_options]
    return environment.start_process(Process(command, environment.directory / f"{address}.log"))


def test_promises_hold_under_load_and_faults(environment, secret_file, tmp_path):
    playhead = get_binary("playhead")
    films = [
        make_synthetic_film(tmp_path / "film.mkv", duration_s=400, size_bytes=20_000_000),
        make_film_with_tracks(tmp_path),
    ]
    swarms = [
        environment.start_swarm(film.path, throughput_ratio=ratio, peers=20, corrupt_fraction=0.1)
        for film, ratio in zip(films, (10, 100))
    ]
    etcd = environment.start_process(Etcd(tmp_path, "etcd"))
    config_path = tmp_path / "host.toml"
    config_path.write_text('log_level = "debug"\n[encoder]\nsimulated_cost = "sleep"\n')
    serve_options = ["--config", config_path, "--secret-file", secret_file, "--etcd", etcd.url, "--encoder=simulated"]
    start_time = time.time() + SETUP_DURATION_S
    run_options = ["--start-time", start_time, "--phases", PHASES]
    addresses = [find_free_address() for _ in range(3)]
    supervisors = [start_audited_host(environment, address, run_options, serve_options) for address in addresses]
    wait_until(lambda: all(is_healthy(f"http://{address}/healthz") for address in addresses), "the hosts to be ready")
    film_ids = [
        run_command(playhead, "add", swarm.torrent_path, "--server", f"http://{addresses[0]}").decode().strip()
        for swarm in swarms
    ]

    load_options = ["--viewers", 6, "--crowd-size", 4, "--films", *film_ids, "--hosts", *addresses]
    client_command = make_audit_command("client", *run_options, *load_options, "--output-dir", tmp_path / "client")
    with subprocess.Popen(client_command) as client:
        time.sleep(max(0, parse_phases(PHASES, start_time)[-1].start - time.time()))
        for swarm in swarms:
            swarm.kill()
    assert client.returncode == 0
    assert [supervisor.stop() for supervisor in supervisors] == [0, 0, 0]

    check_options = ["--reference-cache", tmp_path / "references"]
    for film_id, film in zip(film_ids, films):
        check_options += ["--source", film_id, shlex.join([str(film.path), "--encoder", film.encoder])]
    command = make_audit_command("check", tmp_path, "--playhead-binary", playhead, *check_options)
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    (tmp_path / "report.json").write_text(json.dumps(report, indent=2))
    assert not report["violations"], json.dumps(report["violations"], indent=2)
    coverage = report["coverage"]
    assert coverage["compared_replies"] > 0
    assert coverage["superseded_requests"]["sent_afterwards"] > 0
    assert coverage["refetched_after_restart"][0]["requested"] > 0
    assert coverage["compared_replies_by_rendition"].keys() > {"source", "audio-0", "subtitles-0"}
    assert coverage["compared_link_replies"].keys() > {"original"}
    assert coverage["confirmed_revocations"] > 0 and coverage["requests_after_revocation"] > 0
    assert coverage["compared_chunks"] > 0 and coverage["whole_files_read"] > 0
    assert coverage["max_workers"] == 3
    assert coverage["faults"].keys() > {"fleet_restart"}

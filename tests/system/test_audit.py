"""A short run of the independent audit on one machine."""

import json
import subprocess
import sys
from pathlib import Path

from harness import get_binary, run_command

PHASES = "active:12,overload:8,quiet:12,faults:30,active:5,restart:120"
# The lowest seed with which exactly one host replaces its disk. With two, every copy of every film can be lost.
SEED = 24


def make_audit_command(*arguments):
    return [sys.executable, "-m", "audit", *map(str, arguments)]


def test_promises_hold_under_load_and_faults(monkeypatch, tmp_path):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    directory, bin_directory, films = tmp_path / "run", get_binary("playhead").parent, tmp_path / "films"
    run_command(*make_audit_command("films", films, "--bin-dir", bin_directory, "--duration-s", 120, "--height", 480))
    options = ["--bin-dir", bin_directory, "--film-dir", films, "--phases", PHASES, "--host-count", 3]
    options += ["--host-options=--fault-interval-s 15", "--client-options=--viewers 6 --crowd-size 4"]
    options += ["--services-options=--download-duration-s 5", "--seed", SEED]
    subprocess.run(make_audit_command("local", directory, *options), check=False)

    report = json.loads((directory / "report.json").read_text())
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
    assert coverage["adaptive_link_replies"]["scripted: 200"] > 0
    assert coverage["position_reads"]["judged"] > 0 and coverage["position_reads"]["answered"] > 0
    assert coverage["device_replies"].keys() >= {"200", "206", "401"}
    assert coverage["restored_films"] > 0

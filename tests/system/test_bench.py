"""playhead-sim runs a workload on real hosts, alone and split into parts."""

import json
import signal
import subprocess
import time

import psutil
import pytest

from harness.process import find_free_address, get_binary
from harness.simulator import run_simulator

SIMULATOR = get_binary("playhead-sim")


def make_viewer(index):
    actions = [
        {"at_s": 0, "type": "open", "position_s": 0, "rendition": "360p"},
        {"at_s": 1, "type": "probe", "renditions": ["1080p"], "depth": "segment"},
        {"at_s": 5, "type": "seek", "position_s": 200},
        {"at_s": 9, "type": "stale_request"},
        {"at_s": 9, "type": "replay_statement"},
        {"at_s": 9, "type": "stray_request", "position_s": 500},
        {"at_s": 10, "type": "switch", "rendition": "480p"},
        {"at_s": 11, "type": "pause"},
        {"at_s": 12, "type": "resume"},
        {"at_s": 13, "type": "rate", "rate": 1.5},
        {"at_s": 15, "type": "skip", "offset_s": -200},
        {"at_s": 20, "type": ["close", "vanish"][index]},
    ]
    return {"id": f"viewer-{index}", "film": "film", "actions": actions}


@pytest.fixture
def bench_command(tmp_path):
    film = {
        "id": "film",
        "seed": 1,
        "duration_s": 600,
        "size_bytes": 250_000_000,
        "swarm": {"peer_count": 100, "throughput_ratio": 10},
        "presaved": [{"rendition": rendition, "from_s": 0, "to_s": 120} for rendition in ["360p", "480p"]],
    }
    faults = [
        {"at_s": 1, "type": "corrupt_segment", "host": 0, "count": 5},
        {"at_s": 2, "type": "swarm_throughput", "film": "film", "throughput_ratio": 20},
        {"at_s": 7, "type": "kill_encoder", "host": "busiest"},
        {"at_s": 8, "type": "corrupt_source", "host": "busiest", "count": 5},
        {"at_s": 8, "type": "swarm_exodus", "film": "film", "fraction": 0.2},
        {"at_s": 11, "type": "pause_host", "host": 1, "for_s": 1},
        {"at_s": 13, "type": "partition", "hosts": [2], "for_s": 1},
        {"at_s": 14, "type": "stop_etcd", "for_s": 1},
        {"at_s": 17, "type": "kill_host", "host": 0, "restart_after_s": 1, "disk": "old"},
    ]
    workload = {"name": "short", "seed": 1, "duration_s": 21, "hosts": {"count": 3}, "films": [film], "faults": faults}
    path = tmp_path / "workload.json"
    path.write_text(json.dumps(workload | {"viewers": [make_viewer(0), make_viewer(1)]}))
    return [SIMULATOR, "bench", path, "--scaled", "--work-dir", tmp_path / "work"]


def assert_complete_run(output_directory):
    summary = json.loads((output_directory / "summary.json").read_text())
    assert set(summary["violations"].values()) == {0}
    assert summary["waits"]["open"]["count"] == 2
    assert summary["waits"]["all"]["count"] == 6
    assert summary["checked_segment_count"] > 0
    assert summary["swarm"]["downloaded_bytes"] > 0
    assert summary["encoder"]["peak_per_host"] > 0
    assert "1080p" not in summary["encoder"]["encoded_segment_counts"]
    assert "<svg" in (output_directory / "report.html").read_text()


def test_run_with_every_action_and_fault_can_be_checked_again_and_pooled(bench_command, tmp_path):
    output_directory = tmp_path / "output"
    run_simulator(*bench_command[1:], "--output-dir", output_directory)
    assert_complete_run(output_directory)
    assert not any((tmp_path / "work").iterdir())

    copy_directory = tmp_path / "copy"
    copy_directory.mkdir()
    (output_directory / "history.jsonl").rename(copy_directory / "history.jsonl")
    run_simulator("check", copy_directory)
    assert (copy_directory / "summary.json").read_text() == (output_directory / "summary.json").read_text()

    pooled = json.loads(run_simulator("pool", output_directory, copy_directory, "--from-s", "9", "--json"))
    assert pooled["waits"]["all"]["count"] == 8


def make_release_film(**fields):
    swarm = {"peer_count": 50, "throughput_ratio": 20}
    return {"id": "film", "seed": 1, "duration_s": 200, "size_bytes": 100_000_000, "swarm": swarm, **fields}


def run_one_viewer(directory, film, actions, options=(), **fields):
    """Return the summary of a run without violations."""
    viewers = [{"id": "viewer", "film": "film", "actions": actions}]
    workload = {"name": "release", "seed": 1, "duration_s": 16, "hosts": {"count": 1}, "films": [film], **fields}
    path, output_directory = directory / "workload.json", directory / "output"
    path.write_text(json.dumps({"viewers": viewers} | workload))
    run_simulator("bench", path, "--scaled", "--work-dir", directory, "--output-dir", output_directory, *options)
    return json.loads((output_directory / "summary.json").read_text())


@pytest.mark.parametrize("uses_other_binary", [False, True])
def test_approximate_seeks_in_a_release_with_presaved_source_need_no_swarm(tmp_path, uses_other_binary):
    film = make_release_film(keyframe_interval_s=[1, 10], presaved=[{"rendition": "480p", "from_s": 0, "to_s": 200}])
    actions = [
        {"at_s": 0, "type": "open", "position_s": 50, "rendition": "360p", "tolerance_s": 15},
        {"at_s": 8, "type": "seek", "position_s": 150, "tolerance_s": 15},
    ]
    (tmp_path / "other").symlink_to(SIMULATOR.parent)
    options = ["--playhead-binary", tmp_path / "other/playhead"] if uses_other_binary else []
    summary = run_one_viewer(tmp_path, film, actions, options, has_presaved_source=True)

    assert "not_found" not in summary["request_error_counts"]
    assert bool(summary["reference_binary"]) == uses_other_binary
    assert [summary["waits"][name]["count"] for name in ("open", "all")] == [1, 1]
    assert summary["checked_segment_count"] > 2
    assert summary["swarm"]["downloaded_bytes"] == 0


def test_kept_film_plays_without_its_swarm_after_approximate_skips(tmp_path):
    film = make_release_film(keyframe_interval_s=[1, 10], is_kept=True, duration_s=2000, size_bytes=1_000_000_000)
    actions = [
        {"at_s": 0, "type": "open", "position_s": 900, "rendition": "360p", "tolerance_s": 15},
        {"at_s": 4, "type": "skip", "offset_s": -300, "tolerance_s": 150},
        {"at_s": 8, "type": "seek", "position_s": 1500},
    ]
    summary = run_one_viewer(tmp_path, film, actions, duration_s=12)

    assert [summary["waits"][name]["count"] for name in ("cold_approx_transcode", "cold_exact_transcode")] == [1, 1]
    assert summary["unserved_count"] == summary["swarm"]["downloaded_bytes"] == 0


def test_stock_viewer_seeks_and_switches_on_an_adaptive_link(tmp_path):
    film = make_release_film(is_kept=True, duration_s=2000, size_bytes=1_000_000_000)
    actions = [
        {"at_s": 0, "type": "open", "position_s": 900, "rendition": "480p"},
        {"at_s": 5, "type": "seek", "position_s": 1500},
        {"at_s": 9, "type": "probe", "renditions": ["720p"], "depth": "init"},
        {"at_s": 10, "type": "switch", "rendition": "360p"},
    ]
    summary = run_one_viewer(
        tmp_path, film, [], viewers=[{"id": "viewer", "film": "film", "player": "stock", "actions": actions}]
    )

    assert summary["waits"]["open"]["count"] == 1 and summary["waits"]["all"]["count"] == 2
    assert summary["checked_segment_count"] > 10
    assert '"kind":"statement"' not in (tmp_path / "output/history.jsonl").read_text()


def test_refused_viewer_moves_to_a_lower_rendition(tmp_path):
    viewers = [
        {
            "id": f"viewer-{index}",
            "film": "film",
            "accepts_lower_rendition": True,
            "actions": [{"at_s": index, "type": "open", "position_s": 400 * index, "rendition": "1080p"}],
        }
        for index in range(5)
    ]
    presaved = [{"rendition": "360p", "from_s": 0, "to_s": 2000}]
    film = make_release_film(is_kept=True, duration_s=2000, size_bytes=1_000_000_000, presaved=presaved)
    summary = run_one_viewer(tmp_path, film, [], viewers=viewers, duration_s=12)

    assert summary["over_capacity_count"] > 0
    assert summary["waits"]["open"]["count"] == 5
    assert summary["unserved_count"] == 0
    assert 0 < summary["fallback_ratio"] < 1


def test_source_is_fetched_from_a_seek_point_on(tmp_path):
    film = make_release_film(keyframe_interval_s=[10, 10], has_source_rendition=True)
    actions = [
        {"at_s": 0, "type": "open", "position_s": 59, "rendition": "source"},
        {"at_s": 8, "type": "seek", "position_s": 157},
    ]
    run_one_viewer(tmp_path, film, actions)

    events = [json.loads(line) for line in (tmp_path / "output/history.jsonl").read_text().splitlines()]
    waits = [event for event in events if event["event"] == "wait"]
    assert [wait["is_served"] for wait in waits] == [True, True]
    for wait in waits:
        indexes = [
            event["index"]
            for event in events
            if event.get("purpose") == "play"
            and event["status"] == 200
            and wait["start_time"] < event["time"] <= wait["end_time"]
        ]
        assert len(indexes) >= 4
        assert indexes == list(range(indexes[0], wait["index"] + 1))


def start_parts(bench_command, tmp_path, host_machine_count):
    machines = [find_free_address().split(":")[0] for _ in range(host_machine_count + 1)]
    (tmp_path / "secret").write_text("0123456789abcdef" * 4)
    command = [*bench_command, "--host-machines", ",".join(machines[:-1]), "--client-machines", machines[-1]]
    command += ["--secret-file", tmp_path / "secret"]
    return [
        subprocess.Popen(
            [*command, "--part", str(index), "--output-dir", tmp_path / f"part-{index}"], stderr=subprocess.PIPE
        )
        for index in range(len(machines))
    ]


def merge_parts(parts, tmp_path):
    errors = [part.communicate()[1] for part in parts]
    assert {part.returncode for part in parts} == {0}, errors
    run_simulator("merge", *sorted(tmp_path.glob("part-*")), "--output-dir", tmp_path / "merged")
    assert_complete_run(tmp_path / "merged")
    return json.loads((tmp_path / "merged/summary.json").read_text())


def test_parts_of_a_split_run_merge_into_one_result(bench_command, tmp_path):
    parts = start_parts([*bench_command, "--start-time", str(time.time() + 45)], tmp_path, 2)
    assert merge_parts(parts, tmp_path)["bare_transfer"]["count"] > 0


def test_split_run_records_the_outage_of_a_machine(bench_command, tmp_path):
    parts = start_parts([*bench_command, "--excuse-outages"], tmp_path, 3)
    assert any(b"short: 0 of 21 s" in line for line in parts[2].stderr)
    time.sleep(3)
    parts[2].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    parts[2].send_signal(signal.SIGCONT)
    assert merge_parts(parts, tmp_path)["machine_outage"]["max_s"] >= 1.5
    events = map(json.loads, (tmp_path / "merged/history.jsonl").read_text().splitlines())
    assert [2] in [event["hosts"] for event in events if event["event"] == "machine_outage"]


def test_interrupted_run_leaves_no_process_and_no_data(bench_command, tmp_path):
    with psutil.Popen([*bench_command, "--output-dir", tmp_path / "output"], stderr=subprocess.PIPE) as simulator:
        assert any(b"short: 0 of 21 s" in line for line in simulator.stderr)
        descendants = simulator.children(recursive=True)
        simulator.send_signal(signal.SIGINT)
        assert simulator.wait(timeout=60) == 2
    assert len(descendants) >= 4
    running = psutil.wait_procs(descendants, timeout=10)[1]
    assert all(process.status() == psutil.STATUS_ZOMBIE for process in running)
    assert not any((tmp_path / "work").iterdir())


def test_check_of_the_free_space_counts_the_copies_of_the_library(tmp_path):
    films = [make_release_film(id=f"film-{index}", size_bytes=10**11) for index in range(1000)]
    workload = {"name": "large", "seed": 1, "duration_s": 10, "hosts": {"count": 2}, "films": films, "viewers": []}
    path = tmp_path / "workload.json"
    path.write_text(json.dumps(workload))
    command = [SIMULATOR, "bench", path, "--work-dir", tmp_path, "--output-dir", tmp_path / "output"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)

    assert result.returncode == 2 and "needs up to 30000" in result.stderr, result.stderr

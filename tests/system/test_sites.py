"""A fleet in three sites, with a member of etcd in each, under the faults of sites and of slow hosts."""

import json

from harness.simulator import run_simulator

# The checker judges this by a delay of 2 s, which hosts exceed when they lack CPU time.
# tests/unit/coordination/site_fault_test.cpp checks it, and the length of each wait, in virtual time.
TIMED_VIOLATIONS = ("starved",)


def run_workload(directory, duration_s, faults):
    """Return the summary and the events of a run without wrong answers, in which viewers seek in kept films."""
    swarm = {"peer_count": 20, "throughput_ratio": 20}
    films = [
        {
            "id": f"film-{index}",
            "seed": index,
            "duration_s": 600,
            "size_bytes": 200_000_000,
            "is_kept": True,
            "swarm": swarm,
        }
        for index in range(3)
    ]
    viewers = []
    for index in range(3):
        seeks = [{"at_s": at_s, "type": "seek", "position_s": 10 * at_s} for at_s in range(8, duration_s - 7, 8)]
        actions = [{"at_s": 0, "type": "open", "position_s": 0, "rendition": "360p"}, *seeks]
        viewers.append({"id": f"viewer-{index}", "film": f"film-{index}", "entry_host": index, "actions": actions})
    hosts = {"count": 6, "site_count": 3, "site_rtt_ms": 20, "link_mbit_s": 10000}
    workload = {"name": "sites", "seed": 1, "duration_s": duration_s, "hosts": hosts, "films": films}
    path, output_directory = directory / "workload.json", directory / "output"
    path.write_text(json.dumps(workload | {"viewers": viewers, "faults": faults}))
    # As by default, workers start before the viewers do. On a busy machine a start takes seconds.
    options = ["--scaled", "--set", "encoder.prestart_workers=true", "--work-dir", directory]
    run_simulator("bench", path, *options, "--output-dir", output_directory, exit_codes=(0, 1))
    summary = json.loads((output_directory / "summary.json").read_text())
    violations = {name for name, count in summary["violations"].items() if count > 0}
    assert violations <= set(TIMED_VIOLATIONS), summary["violation_examples"]
    assert not {"swarm_unavailable", "not_found", "internal"} & set(summary["request_error_counts"])
    events = [json.loads(line) for line in (output_directory / "history.jsonl").read_text().splitlines()]
    # Each seek follows the start of the faults, and has 8 s until the next one cancels it.
    served_seeks = [
        event for event in events if event["event"] == "wait" and event["kind"] == "seek" and event["is_served"]
    ]
    assert {seek["viewer_id"] for seek in served_seeks} == {viewer["id"] for viewer in viewers}
    return summary, events


def test_kept_films_play_and_etcd_works_while_a_site_is_silent(tmp_path):
    summary, events = run_workload(tmp_path, 36, [{"at_s": 2, "type": "stop_site", "site": 1}])
    # Only etcd's remaining members can let the leases expire, and renew those of the other hosts.
    reports = {event["host_index"]: event["sites"] for event in events if event["event"] == "silent_sites_changed"}
    assert reports == {index: ["site-1"] for index in (0, 2, 3, 5)}
    assert summary["site_crossings"]["per_segment_and_site"] < 1.5


def test_host_with_a_slow_disk_says_so_during_a_rolling_restart(tmp_path):
    faults = [
        {"at_s": 2, "type": "slow_host", "host": 0, "cause": "disk", "sync_delay_s": 4},
        {"at_s": 3, "type": "restart_hosts", "hosts": [1, 2], "interval_s": 8},
    ]
    summary, events = run_workload(tmp_path, 32, faults)
    assert summary["slow_hosts"][0]["reported_resource"] == "disk"
    assert {event["host_index"] for event in events if event["event"] == "drain_finished"} == {1, 2}

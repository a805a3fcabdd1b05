"""Shared by the scripts that cut some links of a film's owner while ten viewers play steadily on six otherwise idle
hosts.
"""

import time
from collections import Counter

from fleet_lab import SIMULATED_ENCODER, SteadyPlayer

VIEWER_COUNT, SETTLING_TIME_S, MEASURED_DURATION_S = 10, 30, 90


def measure_playback(lab, list_cut_links, rendition="720p"):
    """Returns counts for the MEASURED_DURATION_S that begin SETTLING_TIME_S after the cut."""
    lab.start_fleet(6, ["log_level=debug", *SIMULATED_ENCODER])
    film_id = lab.add_film(lab.start_swarm(lab.make_synthetic_film("film", 7200, 20_000_000, 1), 7200))
    owner, players = lab.find_owner(film_id), []
    for number in range(VIEWER_COUNT):
        token = lab.create_token("viewer", "--member", f"member{number}")
        players.append(SteadyPlayer(lab.hosts[number % 6], film_id, rendition, number * 600, token).start())
        time.sleep(0.5)
    time.sleep(12)
    assert all(player.state == "playing" and not player.stall_times for player in players)
    lab.cut_links(list_cut_links(owner))
    time.sleep(SETTLING_TIME_S)
    start_time, counts, previous_runs = time.time(), Counter(), {}
    while time.time() < start_time + MEASURED_DURATION_S:
        for host in lab.hosts:
            runs = {run["run_id"] for run in host.call_admin("GET", "/v1/placement").parse_json()["runs"]}
            counts["runs dropped from another host's /v1/placement"] += len(previous_runs.get(host, runs) - runs) * (
                host is not owner
            )
            previous_runs[host] = runs
        time.sleep(0.5)
    events = sorted((event for host in lab.hosts for event in host.read_events()), key=lambda event: event["time"])
    counts.update(
        event["event"]
        for event in events
        if event["time"] > start_time
        and event["event"] in ("run_dispatched", "run_refused", "placement_changed", "playhead_changed")
    )
    encodings = Counter(
        event["index"] for event in events if event["time"] > start_time and event.get("origin") == "encoded"
    )
    counts["segments encoded twice"] = sum(count > 1 for count in encodings.values())
    counts["stalled viewers"] = sum(bool(player.stall_times) for player in players)
    counts["longest stall in s"] = round(max(player.stalled_s for player in players))
    counts.update(code for player in players for refusal_time, code in player.refusals if refusal_time > start_time)
    counts["hosts that encoded nothing"] = sum(
        all(event["time"] < start_time for event in host.read_events("segment_begun")) for host in lab.hosts
    )
    return counts

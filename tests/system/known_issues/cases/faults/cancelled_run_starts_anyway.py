"""A run that has been cancelled starts on its encoder host anyway, and encodes for nobody for several seconds.

No fault is needed. A viewer opens and closes at once, and the run goes to a host that has not loaded the film's
index yet. --control waits 0.5 s before each close.
"""

import time

from fleet_lab import SIMULATED_ENCODER, Viewing, run_case, send_request


def check_cancelled_runs(lab, is_control):
    lab.start_fleet(8, ["log_level=debug", *SIMULATED_ENCODER])
    listed_runs, open_count = {}, 0
    for number in range(6):
        film_id = lab.add_film(
            lab.start_swarm(
                lab.make_synthetic_film(f"film{number}", 7200, 12_000_000, number + 1), 7200, throughput_ratio=5000
            )
        )
        owner = lab.find_owner(film_id)
        # These keep the owner's encoders busy, so that further runs go to other hosts.
        viewings = [Viewing(owner, film_id, "1080p", position_s) for position_s in (0, 500)]
        for position_s in range(1000, 7000, 1000):
            opened = send_request(
                "POST",
                owner.url + "/v1/viewings",
                {"film_id": film_id, "position_s": position_s, "rendition": "720p"},
                lab.viewer_token,
            )
            time.sleep(0.5 * is_control)
            assert send_request("DELETE", opened.parse_json()["base_urls"][0]).status == 200
            open_count += 1
            time.sleep(0.1)
        time.sleep(3)
        cancelled = {
            event["run_id"] for event in owner.read_events("placement_changed") if event["action"] == "cancelled"
        }
        for host in lab.hosts:
            for run_id in cancelled & {
                run["run_id"] for run in host.call_admin("GET", "/v1/placement").parse_json()["runs"]
            }:
                listed_runs[run_id] = sum(event["run_id"] == run_id for event in host.read_events("segment_begun"))
        for viewing in viewings:
            send_request("DELETE", viewing.base_url)
    return (
        not listed_runs,
        "no run is listed 3 s after its cancellation",
        (
            f"{len(listed_runs)} of {open_count} cancelled runs were listed, and had begun"
            f" {list(listed_runs.values())} segments"
        ),
    )


run_case(check_cancelled_runs)

"""Pausing, resuming and changing the rate alter no run. A throttled run is cancelled and created again for each of
them.

Three viewers play 1080p on one four-core host, and one fast-forwards at six times the speed. --control plays
360p, which is never throttled.
"""

import time

from fleet_lab import SIMULATED_ENCODER, Viewing, run_case


def check_placement(lab, is_control):
    lab.start_fleet(1, SIMULATED_ENCODER)
    host, film_id = lab.hosts[0], lab.add_film(
        lab.start_swarm(lab.make_synthetic_film("film", 3600, 10_000_000, 1), 3600)
    )
    viewings = [
        Viewing(
            host,
            film_id,
            "360p" if is_control else "1080p",
            number * 1000,
            lab.create_token("viewer", "--member", f"member{number}"),
        )
        for number in range(3)
    ]
    for viewing in viewings:
        assert viewing.send_statement("paused").status == 200
    time.sleep(40)
    for viewing in viewings:
        assert viewing.send_statement("playing").status == 200
    start_time, speed = time.time(), 1
    for state, rate in [("playing", 6), ("paused", 6), ("playing", 6), ("paused", 6)]:
        time.sleep(2)
        assert viewing.send_statement(state, viewing.position_s + 2 * speed, rate=rate).status == 200
        speed = rate * (state == "playing")
        # The player has not overtaken the encoder.
        reply = viewing.get_segment(viewing.find_segment(viewing.position_s))
        assert reply.status == 200 and reply.end_time - reply.start_time < 0.3
    changes = [
        f"{event['action']} {event['run_id']} at {event['time'] - start_time:.1f} s"
        for event in host.read_events("placement_changed")
        if event["time"] > start_time
    ]
    return not changes, "no placement change", changes


run_case(check_placement)

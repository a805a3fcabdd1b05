"""A held request gets bytes or a retryable refusal. A host that gets SIGTERM exits and closes its connection with no
reply.

The viewer pauses, and asks for an unsaved segment 100 s ahead, which is held. Its player leaves the draining host
as documented. --control sends no signal.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from fleet_lab import Viewing, run_case


def check_held_request(lab, is_control):
    lab.start_fleet(3)
    viewing = Viewing(lab.hosts[0], lab.add_real_film(duration_s=200), "360p")
    assert viewing.get_segment(0).status == 200 and viewing.send_statement("paused").status == 200
    with ThreadPoolExecutor(1) as pool:
        held = pool.submit(viewing.get_segment, viewing.find_segment(100))
        time.sleep(0.3)
        if not is_control:
            lab.find_host(viewing.base_url).process.send_signal(signal.SIGTERM)
            time.sleep(0.3)
            assert viewing.send_statement("paused").code == "draining"
        viewing.base_url = viewing.base_urls[1]
        assert viewing.send_statement("paused").status == 200
        reply = held.result()
    return (
        reply.status in (200, 503),
        "200 or 503",
        f"status {reply.status} after {reply.end_time - reply.start_time:.1f} s: {reply.body[:90]}",
    )


run_case(check_held_request)

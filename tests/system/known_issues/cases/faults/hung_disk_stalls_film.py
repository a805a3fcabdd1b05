"""Writes to one host's disk block, as on a hung device. The five other hosts are healthy and idle.

It needs root, mkfs.ext4 and fsfreeze. The film's owner has its data directory on a loop mount of this script,
which is frozen for about 90 s. Do not end the script with SIGKILL meanwhile, because the mount would stay frozen.
--control does not freeze it.
"""

import os
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from fleet_lab import SteadyPlayer, Viewing, run_case, run_command, send_request


def move_to_own_file_system(stack, lab, host):
    image, mount_point = f"{lab.directory}/disk.img", f"{lab.directory}/mount"
    host.stop(signal.SIGTERM)
    os.mkdir(mount_point)
    run_command("mkfs.ext4", "-q", image, "300M")
    run_command("mount", "-o", "loop", image, mount_point)
    stack.callback(run_command, "umount", "--lazy", mount_point)
    # fsfreeze acts on the file system that contains its argument.
    if os.stat(mount_point).st_dev == os.stat(lab.directory).st_dev:
        raise RuntimeError(f"mount_point={mount_point} is not a separate file system")
    run_command("cp", "-a", host.data_directory, f"{mount_point}/data")
    host.data_directory = f"{mount_point}/data"
    host.start()
    return mount_point


def check_playback(lab, is_control):
    lab.start_fleet(6)
    film_id = lab.add_real_film(duration_s=1200)
    owner = lab.find_owner(film_id)
    other = next(host for host in lab.hosts if host is not owner)
    with ExitStack() as stack:
        mount_point = move_to_own_file_system(stack, lab, owner)
        time.sleep(3)
        players = [
            SteadyPlayer(other, film_id, rendition, number * 250).start()
            for number, rendition in enumerate(["360p", "360p", "source"])
        ]
        link = send_request(
            "POST",
            other.url + "/v1/viewings",
            {"film_id": film_id, "plain": True, "rendition": "360p"},
            lab.viewer_token,
        ).parse_json()
        original = send_request(
            "POST", other.url + "/v1/viewings", {"film_id": film_id, "original": True}, lab.viewer_token
        ).parse_json()
        time.sleep(10)
        assert all(player.state == "playing" for player in players)
        if not is_control:
            run_command("fsfreeze", "--freeze", mount_point)
            stack.callback(run_command, "fsfreeze", "--unfreeze", mount_point)
        freeze_time = time.time()
        new_viewings = Counter()
        for number in range(8):
            viewing = Viewing(other, film_id, ["360p", "source"][number % 2], 650 + 50 * number)
            new_viewings[viewing.get_segment(viewing.find_segment(viewing.position_s)).code] += 1
            send_request("DELETE", viewing.base_url)
        time.sleep(max(0, freeze_time + 60 - time.time()))
        with ThreadPoolExecutor(2) as pool:
            futures = {
                "plain link": pool.submit(send_request, "GET", link["base_urls"][0] + "/360p/1100.m4s", timeout_s=30),
                "original link": pool.submit(
                    send_request, "GET", original["file_url"], headers={"Range": "bytes=9800000-9800099"}, timeout_s=30
                ),
            }
        replies = {name: future.result() for name, future in futures.items()}
        stalls_s = [round(player.stalled_s) for player in players]
        print(
            "health:",
            other.call_admin("GET", "/v1/health").parse_json().get("problems"),
            "/healthz:",
            send_request("GET", owner.url + "/healthz").status,
        )
        print(
            "warnings:",
            dict(
                Counter(
                    event["event"]
                    for host in lab.hosts
                    for event in host.read_events()
                    if event["time"] > freeze_time and event["level"] in ("warning", "error")
                )
            ),
        )
        has_moved = lab.find_owner(film_id, other) is not owner
    outcomes = {
        name: f"{reply.code} after {reply.end_time - reply.start_time:.0f} s" for name, reply in replies.items()
    }
    return (
        max(stalls_s) < 10
        and new_viewings["ok"] >= 7
        and all(reply.end_time - reply.start_time < 15 for reply in replies.values()),
        "viewers continue, and each request is answered within 15 s",
        (
            f"stalls of {stalls_s} s; first segments of new viewings {dict(new_viewings)}; {outcomes}; the film"
            f" has_moved={has_moved}"
        ),
    )


run_case(check_playback)

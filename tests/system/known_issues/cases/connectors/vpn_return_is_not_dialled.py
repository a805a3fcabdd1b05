"""After swarm.interface has been down for 70 s, the host does not ask a web seed within 2 s of its return.

Trackers and peers are restarted, but a web seed keeps its backoff of up to a minute. The interface is one end of
a veth pair between two private network namespaces. With --control the server is the torrent's tracker instead.
"""

import ctypes
import os
import subprocess
import time

from connector_lab import CLONE_NEWNET, Host, HttpServer, IS_CONTROL, require_setup, run_case, wait_until

LIMIT_S = 3


def run_ip(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def check_case(lab):
    lab.create_film("film.mkv", 60, "4M")
    namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    libc = ctypes.CDLL(None)
    require_setup(libc.unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
    run_ip(
        f"link add remote0 type veth peer name vpn0 netns /proc/{os.getpid()}/fd/{namespace}",
        "address add 10.77.0.2/24 dev remote0",
        "link set remote0 up",
    )
    server = HttpServer(
        lab,
        lambda handler: handler.send_body(200, b"d8:intervali1800e5:peers0:e")
        if IS_CONTROL
        else handler.send_file_range(handler.path, 100_000),
        "10.77.0.2",
    )
    require_setup(libc.setns(namespace, CLONE_NEWNET) == 0, "setns failed")
    run_ip("address add 10.77.0.1/24 dev vpn0", "link set vpn0 up")
    host = Host(
        lab,
        "swarm.interface=vpn0",
        "swarm.allowed_networks=10.77.0.2",
        "swarm.dht_bootstrap_nodes=",
        "swarm.port_mapping=false",
        arguments=(),
    )
    host.add_torrent(
        lab.create_torrent("film.mkv", piece_size=1 << 22).write_file(
            **{"trackers" if IS_CONTROL else "web_seeds": [server.url]}
        )
    )
    require_setup(wait_until(lambda: server.requests), "the host did not use the interface")
    delays_s = []
    for _ in range(2):
        run_ip("link set vpn0 down")
        time.sleep(70)
        server.requests.clear()
        run_ip("link set vpn0 up")
        return_time = time.monotonic()
        wait_until(lambda: server.requests, 65)
        delays_s.append(round(time.monotonic() - return_time, 1))
        if delays_s[-1] > LIMIT_S:
            break
    return max(delays_s) <= LIMIT_S, f"a request within 2 s (tolerance {LIMIT_S} s)", f"delays of {delays_s} s"


run_case(check_case)

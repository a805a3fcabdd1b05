"""A host with two addresses answers an incoming uTP connection from the wrong one, so the peer never connects.

The seeder is in a second private network namespace, behind a veth pair, and dials the host's second address. With
--control it dials the first.
"""

import ctypes
import os
import subprocess
import time

from connector_lab import CLONE_NEWNET, Host, IS_CONTROL, require_setup, run_case


def run_ip(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def check_case(lab):
    lab.create_film("film.mkv", 4)
    torrent, libc, namespace = (
        lab.create_torrent("film.mkv"),
        ctypes.CDLL(None),
        os.open("/proc/thread-self/ns/net", os.O_RDONLY),
    )
    require_setup(libc.unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
    run_ip(
        f"link add remote0 type veth peer name local0 netns /proc/{os.getpid()}/fd/{namespace}",
        "address add 10.77.0.9/24 dev remote0",
        "link set remote0 up",
        "link set lo up",
    )
    seeder = lab.start_libtorrent(torrent, "10.77.0.9", enable_outgoing_tcp=False, enable_incoming_tcp=False)
    require_setup(libc.setns(namespace, CLONE_NEWNET) == 0, "setns failed")
    run_ip("address add 10.77.0.1/24 dev local0", "address add 10.77.0.2/24 dev local0", "link set local0 up")
    host = Host(
        lab,
        "swarm.allowed_networks=10.77.0.9",
        "swarm.dht_bootstrap_nodes=",
        "swarm.port_mapping=false",
        "swarm.local_discovery=false",
        arguments=(),
    )
    film_id = host.add_torrent(torrent.write_file())
    time.sleep(2)
    seeder.handle.connect_peer(("10.77.0.1" if IS_CONTROL else "10.77.0.2", host.peer_port))
    state = host.wait_for_index(film_id, 12)
    return state == "ready", "state ready", f"state {state}, indexing={host.get_film(film_id).get('indexing')}"


run_case(check_case)

"""A corrupt peer that the host has dialled and banned dials the host, from the same address and with the same peer
id.

The host accepts it and requests bytes again. With --control the peer also made the first connection. With
--shared-address, a corrupt and a correct peer both dial the host from one address, as from behind one NAT. The
ban of the first then also excludes the second. With --control as well, their addresses differ.
"""

import sys
import time

from connector_lab import Host, IS_CONTROL, MockPeer, require_setup, run_case, start_tracker, wait_until

HAS_SHARED_ADDRESS = "--shared-address" in sys.argv


def check_case(lab):
    film = lab.create_film("film.mkv").read_bytes()
    torrent, host = lab.create_torrent("film.mkv"), Host(lab)
    corrupt_peer = MockPeer(lab, torrent, bytes(len(film)))
    is_first_incoming = IS_CONTROL or HAS_SHARED_ADDRESS
    tracker = start_tracker(lab, [] if is_first_incoming else [corrupt_peer.endpoint])
    film_id = host.add_torrent(torrent.write_file([tracker.url]))
    require_setup(wait_until(lambda: tracker.requests), "the host did not announce")
    if is_first_incoming:
        corrupt_peer.dial_host(host)
    require_setup(wait_until(lambda: host.list_events("peer_banned") and not corrupt_peer.connections), "no ban")
    if HAS_SHARED_ADDRESS:
        good_peer = MockPeer(lab, torrent, film, "127.0.0.5" if IS_CONTROL else corrupt_peer.endpoint[0])
        for _ in range(6):
            good_peer.dial_host(host)
            if (state := host.wait_for_index(film_id, 5)) == "ready":
                break
        return (
            state == "ready",
            "state ready",
            f"state {state}, {good_peer.uploaded_size} bytes requested from the correct peer",
        )
    corrupt_peer.uploaded_size = 0
    corrupt_peer.dial_host(host)
    time.sleep(5)
    return (
        corrupt_peer.uploaded_size == 0,
        "0 bytes requested from the banned peer",
        f"{corrupt_peer.uploaded_size} bytes, {len(host.list_events('peer_banned'))} peer_banned events",
    )


run_case(check_case)

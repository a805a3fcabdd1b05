"""The `piece layers` of a .torrent file are outside its info hash, and the host never checks them against `pieces
root`.

By default a hybrid torrent has the info section of one film and the piece layers of another, which its peer
serves. The host then serves the other film under the first one's info hash, although no piece has the torrent's
SHA-1 or root. With --flipped-bit one bit of the layers is wrong and the peer is correct. The host bans it, and
adding the intact .torrent file and restarting the host does not help. With --control the layers are intact, and a
corrupt and a correct peer are in the swarm.
"""

import hashlib
import signal
import sys

from connector_lab import (
    Host,
    IS_CONTROL,
    MockPeer,
    Torrent,
    compute_reference,
    require_setup,
    run_case,
    start_tracker,
    wait_until,
)


def check_flipped_bit(lab):
    film = lab.create_film("film.mkv").read_bytes()
    torrent, host = lab.create_torrent("film.mkv", "hybrid"), Host(lab)
    trackers = [start_tracker(lab, [MockPeer(lab, torrent, film).endpoint]).url]
    layers = {
        root: bytes([layer[0] ^ (not IS_CONTROL)]) + layer[1:]
        for root, layer in torrent.metainfo[b"piece layers"].items()
    }
    host.run_command("add", Torrent(lab, torrent.metainfo | {b"piece layers": layers}).write_file(trackers))
    host.wait_for_index(torrent.film_id, 10)
    film_id = host.add_torrent(torrent.write_file(trackers))
    host.stop_process(signal.SIGTERM)
    host.start_process()
    state, ban_count = host.wait_for_index(film_id, 30), len(host.list_events("peer_banned"))
    return (
        state == "ready" and ban_count == 0,
        "state ready, 0 bans of the correct peer",
        f"state {state}, {ban_count} bans",
    )


def check_other_layers(lab):
    film_path = lab.create_film("film.mkv", 20)
    film = film_path.read_bytes()
    other_film = lab.create_film("other.mkv", 18, seed=2).read_bytes().ljust(len(film), b"\0")
    lab.write_file("other.mkv", other_film)
    torrent, host = lab.create_torrent("film.mkv", "hybrid"), Host(lab)
    peers = [MockPeer(lab, torrent, other_film).endpoint]
    if not IS_CONTROL:
        other_layers = lab.create_torrent("other.mkv", "hybrid").metainfo[b"piece layers"].values()
        torrent.metainfo[b"piece layers"] = dict(zip(torrent.metainfo[b"piece layers"], other_layers))
    if host.run_command("add", torrent.write_file([start_tracker(lab, peers, {"interval": 5}).url])).returncode == 2:
        return not IS_CONTROL, "a refusal or the torrent's film", "the .torrent file is refused"
    host.wait_for_index(torrent.film_id, 5)
    peers.append(MockPeer(lab, torrent, film, "127.0.0.5").endpoint)
    require_setup(host.wait_for_index(torrent.film_id, 60) == "ready", "the film was not indexed")
    original = require_setup(host.fetch_original(torrent.film_id), "the original link sent nothing")
    rendition, index, segment = host.fetch_segment(torrent.film_id, 0, 60)
    reference = compute_reference(film_path, rendition, index)
    wait_until(lambda: host.get_film(torrent.film_id)["source"]["state"] == "kept", 15)
    piece_size = torrent.info[b"piece length"]
    results = [
        hashlib.sha1(original[offset : offset + piece_size]).digest() in torrent.info[b"pieces"]
        for offset in range(0, len(original), piece_size)
    ]
    return (
        all(results) and segment == reference,
        "only bytes that pass the hashes of the info section",
        (
            f"{results.count(False)} of {len(results)} pieces of the original link fail the torrent's SHA-1, segment"
            f" equals reference: {segment == reference}, library state"
            f" {host.get_film(torrent.film_id)['source']['state']}"
        ),
    )


run_case(check_flipped_bit if "--flipped-bit" in sys.argv else check_other_layers)

"""With swarm.upload_limit_bytes_per_s = 0, a peer downloads the torrent's metadata (BEP 9) from the host at any
rate.

With --control the peer requests pieces instead.
"""

import contextlib
import socket
import struct
import time

import libtorrent

from connector_lab import Host, IS_CONTROL, MockPeer, require_setup, run_case, start_tracker

DURATION_S = 5


def check_case(lab):
    film = lab.create_film("film.mkv", 60, "4M").read_bytes()
    torrent, host = lab.create_torrent("film.mkv", piece_size=1 << 15), Host(lab, "swarm.upload_limit_bytes_per_s=0")
    tracker = start_tracker(lab, [MockPeer(lab, torrent, film, bytes_per_s=300_000).endpoint])
    host.add_torrent(torrent.write_file([tracker.url]), "--wait")
    connection = socket.create_connection(("127.0.0.1", host.peer_port), DURATION_S, ("127.0.0.6", 0))
    reader = connection.makefile("rb")

    def send_message(message):
        connection.sendall(struct.pack("!I", len(message)) + message)

    def receive_message(prefix):
        while not (message := reader.read(struct.unpack("!I", reader.read(4))[0])).startswith(prefix):
            pass
        return message[len(prefix) :]

    connection.sendall(
        b"\x13BitTorrent protocol\0\0\0\0\0\x10\0\0" + bytes.fromhex(torrent.v1_hash) + b"-XX0001-" + bytes(12)
    )
    require_setup(len(reader.read(68)) == 68, "the host refused the handshake")
    send_message(b"\x14\0" + libtorrent.bencode({"m": {"ut_metadata": 3}}))
    send_message(b"\x02")
    extension_id = libtorrent.bdecode(receive_message(b"\x14\0"))[b"m"].get(b"ut_metadata", 0)
    received_size, deadline = 0, time.monotonic() + DURATION_S
    with contextlib.suppress(OSError, struct.error):
        while time.monotonic() < deadline:
            send_message(
                struct.pack("!BIII", 6, 0, 0, 1 << 14)
                if IS_CONTROL
                else bytes([20, extension_id]) + libtorrent.bencode({"msg_type": 0, "piece": 0})
            )
            received_size += len(receive_message(b"\x07" if IS_CONTROL else b"\x14\x03")) >> 14 << 14
    return received_size == 0, "0 bytes uploaded", f"{received_size} bytes in {DURATION_S} s"


run_case(check_case)

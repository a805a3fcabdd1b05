"""A uTP peer of a multi-file hybrid torrent sends one `piece` message whose index is past the end, then keep-alives.

Parsing that message throws, so the host never consumes its input. It keeps every later byte in memory, and logs a
`defect` for each packet. With --control the unrequested `piece` message has index 0.
"""

import contextlib
import os
import socket
import struct
import time
from pathlib import Path

from connector_lab import Host, IS_CONTROL, require_setup, run_case, start_tracker, wait_until

SENT_SIZE, PAYLOAD_SIZE, WINDOW_PACKET_COUNT = 300 << 20, 8000, 32
DATA_TYPE, SYN_TYPE, CONNECTION_ID = 0x01, 0x41, 1000


def get_resident_size(host):
    return int(Path(f"/proc/{host.process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def check_case(lab):
    lab.create_film("Film/Film.mkv", 4)
    lab.write_file("Film/Film.nfo", b"text")
    torrent, host, tracker = lab.create_torrent("Film", "hybrid"), Host(lab), start_tracker(lab, [])
    host.add_torrent(torrent.write_file([tracker.url]))
    require_setup(wait_until(lambda: tracker.requests), "the host did not announce")
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind(("127.0.0.4", lab.allocate_port()))
    udp.connect(("127.0.0.1", host.peer_port))
    udp.settimeout(5)
    udp.send(struct.pack("!BBHIIIHH", SYN_TYPE, 0, CONNECTION_ID, 0, 0, 1 << 20, 1, 0))
    sequence, acknowledged = 1, (struct.unpack_from("!H", udp.recv(2000), 16)[0] - 1) % 0x10000

    def send_payloads(payloads):
        """Send one packet for each, and wait until the host has acknowledged the last."""
        nonlocal sequence, acknowledged
        for payload in payloads:
            sequence = (sequence + 1) % 0x10000
            udp.send(
                struct.pack("!BBHIIIHH", DATA_TYPE, 0, CONNECTION_ID + 1, 0, 0, 1 << 20, sequence, acknowledged)
                + payload
            )
        while True:
            packet = udp.recv(2000)
            host_sequence, host_acknowledged = struct.unpack_from("!HH", packet, 16)
            acknowledged = host_sequence if packet[0] == DATA_TYPE else acknowledged
            if host_acknowledged == sequence:
                return

    send_payloads([b"\x13BitTorrent protocol" + bytes(8) + bytes.fromhex(torrent.v1_hash) + b"-XX0001-" + bytes(12)])
    time.sleep(0.5)
    initial_size, piece = get_resident_size(host), 0 if IS_CONTROL else len(torrent.info[b"pieces"]) // 20
    with contextlib.suppress(OSError):
        send_payloads([struct.pack("!IBII", 10, 7, piece, 0) + b"x"])
        for _ in range(SENT_SIZE // PAYLOAD_SIZE // WINDOW_PACKET_COUNT):
            send_payloads([bytes(PAYLOAD_SIZE)] * WINDOW_PACKET_COUNT)
    growth, defect_count = get_resident_size(host) - initial_size, len(host.list_events("defect"))
    return (
        growth < 50 << 20 and defect_count == 0,
        "resident memory grows by less than 50 MiB, 0 defects",
        f"{growth >> 20} MiB after {SENT_SIZE >> 20} MiB of keep-alives, {defect_count} defects",
    )


run_case(check_case)

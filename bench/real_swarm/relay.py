"""Delays every IP packet between the host and a peer, so that TCP and uTP see a real round-trip time.

The relay is a TUN device in the run's private network namespace. The host reaches a peer at its public address, and
appears to the peer at HOST_PUBLIC_ADDRESS. Each translation keeps the sum of the 16-bit words of the two addresses, so
all checksums stay valid.
"""

import fcntl
import heapq
import os
import select
import socket
import struct
import time
from contextlib import suppress
from ipaddress import IPv4Address
from itertools import count
from multiprocessing.sharedctypes import RawArray, RawValue

from harness import run_command

from .peers import FIRST_PEER_ADDRESS, Peer

HOST_ADDRESS = IPv4Address("127.0.0.1")
# Transmission does not connect to a loopback address. This one's words sum to 1 more than those of HOST_ADDRESS.
HOST_PUBLIC_ADDRESS = IPv4Address("10.0.117.2")
PUBLIC_ADDRESS_OFFSET = 1 << 16
DEVICE_NAME = "relay"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
IPV4_WITHOUT_OPTIONS = 0x45
IP_HEADER_SIZE, UDP_HEADER_SIZE, UTP_HEADER_SIZE = 20, 8, 20
ADDRESSES = struct.Struct("!II")
ADDRESSES_OFFSET = 12
# A limited link drops packets once it has queued this long, and at least this many bytes.
LINK_BUFFER_S, MIN_LINK_BUFFER_SIZE = 1.0, 15000


def get_public_address(peer: Peer) -> IPv4Address:
    return peer.address + PUBLIC_ADDRESS_OFFSET


def open_device() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
    peer_network = f"{FIRST_PEER_ADDRESS - 1 + PUBLIC_ADDRESS_OFFSET}/16"
    for command in (
        # libtorrent binds a socket to the device that has its address, and would then ignore the relay's packets.
        "ip address flush dev lo scope host",
        "ip route add local 127.0.0.0/8 dev lo table local",
        "sysctl -qw net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.accept_local=1",
        f"ip link set {DEVICE_NAME} up mtu 1500 txqueuelen 10000",
        f"ip route add {peer_network} dev {DEVICE_NAME} src {HOST_ADDRESS} table local",
        f"ip route add {HOST_PUBLIC_ADDRESS} dev {DEVICE_NAME}",
    ):
        run_command(*command.split())
    return descriptor


def get_payload_size(packet: bytearray) -> int:
    is_tcp = packet[9] == socket.IPPROTO_TCP
    header_size = 4 * (packet[IP_HEADER_SIZE + 12] >> 4) if is_tcp else UDP_HEADER_SIZE + UTP_HEADER_SIZE
    return max(0, len(packet) - IP_HEADER_SIZE - header_size)


class Relay:
    """run() belongs in a process of its own. The public members are shared with the processes that are forked."""

    def __init__(self, peers: list[Peer], limits_links: bool) -> None:
        self.sent_sizes = RawArray("q", len(peers))
        self.is_silenced = RawArray("b", len(peers))
        self.max_lag_s = RawValue("d", 0)
        self._peers = peers
        self._limits_links = limits_links
        self._descriptor = open_device()
        self._link_free_times = [0.0] * len(peers)
        self._pending: list[tuple[float, int, bytearray]] = []
        self._sequence = count()
        self._host, self._public_host = int(HOST_ADDRESS), int(HOST_PUBLIC_ADDRESS)
        self._first_peer = int(FIRST_PEER_ADDRESS)

    def run(self) -> None:
        while True:
            timeout_s = max(0, self._pending[0][0] - time.monotonic()) if self._pending else None
            select.select([self._descriptor], [], [], timeout_s)
            with suppress(BlockingIOError):
                for _ in range(64):
                    self._queue_packet(bytearray(os.read(self._descriptor, 2048)))
            now = time.monotonic()
            while self._pending and self._pending[0][0] <= now:
                due_time, _, packet = heapq.heappop(self._pending)
                self.max_lag_s.value = max(self.max_lag_s.value, now - due_time)
                os.write(self._descriptor, packet)

    def _queue_packet(self, packet: bytearray) -> None:
        source, destination = ADDRESSES.unpack_from(packet, ADDRESSES_OFFSET)
        is_upload = destination == self._public_host
        if is_upload:
            index, addresses = source - self._first_peer, (source + PUBLIC_ADDRESS_OFFSET, self._host)
        else:
            destination -= PUBLIC_ADDRESS_OFFSET
            index, addresses = destination - self._first_peer, (self._public_host, destination)
        # Peer exchange also causes packets between peers. They are dropped, so that the counters cover only the host.
        is_relayed = packet[0] == IPV4_WITHOUT_OPTIONS and (is_upload or source == self._host)
        if not is_relayed or not 0 <= index < len(self._peers) or self.is_silenced[index]:
            return
        peer, send_time = self._peers[index], time.monotonic()
        if is_upload:
            size = get_payload_size(packet)
            if self._limits_links:
                queue_s = max(0, self._link_free_times[index] - send_time)
                if queue_s > max(LINK_BUFFER_S, MIN_LINK_BUFFER_SIZE / peer.bytes_per_s):
                    return
                send_time = self._link_free_times[index] = send_time + queue_s + size / peer.bytes_per_s
            self.sent_sizes[index] += size
        ADDRESSES.pack_into(packet, ADDRESSES_OFFSET, *addresses)
        heapq.heappush(self._pending, (send_time + peer.rtt_s / 2, next(self._sequence), packet))

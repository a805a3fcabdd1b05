"""The peers of one run, which the seed determines, and the floor of a wait for them."""

import math
import random
from dataclasses import dataclass, replace
from ipaddress import IPv4Address

from .options import Options

UPLOAD_SIGMA = 1.2
RTT_RANGE_S = (0.02, 0.15)
TRANSMISSION_LEECHER_BYTES_PER_S = 20_000
# No peer is replaced after this time.
CHURN_DURATION_S = 1800
FIRST_PEER_ADDRESS = IPv4Address("127.20.0.1")
FIRST_PEER_PORT = 20000


@dataclass(frozen=True)
class Peer:
    index: int
    # "libtorrent", "transmission", "aria2", "transmission_leecher" or "trader".
    client: str
    bytes_per_s: int
    rtt_s: float
    # Seconds from the start of churn. An initial peer has no start time.
    start_s: float | None = None
    end_s: float = math.inf
    leaves_silently: bool = False

    @property
    def is_seeder(self) -> bool:
        return self.client not in ("transmission_leecher", "trader")

    @property
    def address(self) -> IPv4Address:
        """Where the peer listens. Packets to this address are not delayed."""
        return FIRST_PEER_ADDRESS + self.index

    @property
    def port(self) -> int:
        return FIRST_PEER_PORT + self.index


def draw_initial_peers(options: Options, film_bytes_per_s: float, generator: random.Random) -> list[Peer]:
    """Return seeders with lognormal rates, of which each client gets evenly spaced ranks, then the extra leechers."""
    counts = {"libtorrent": options.libtorrent, "transmission": options.transmission, "aria2": options.aria2}
    ranks = sorted(((rank + 0.5) / count, client) for client, count in counts.items() for rank in range(count))
    weights = sorted(generator.lognormvariate(0, UPLOAD_SIGMA) for _ in ranks)
    total_bytes_per_s = options.throughput_ratio * film_bytes_per_s
    # Transmission's limit is a whole number of kB/s.
    rates = [1000 * max(1, round(total_bytes_per_s * weight / sum(weights) / 1000)) for weight in weights]
    kinds = [(client, rate) for (_, client), rate in zip(ranks, rates)]
    kinds += [("transmission_leecher", TRANSMISSION_LEECHER_BYTES_PER_S)] * options.transmission_leecher_count
    weights = [generator.lognormvariate(0, UPLOAD_SIGMA) for _ in range(options.trader_count)]
    trader_bytes_per_s = options.trader_throughput_ratio * film_bytes_per_s
    kinds += [("trader", round(trader_bytes_per_s * weight / sum(weights))) for weight in weights]
    return [Peer(index, client, rate, generator.uniform(*RTT_RANGE_S)) for index, (client, rate) in enumerate(kinds)]


def draw_peers(options: Options, film_bytes_per_s: float, seed: int) -> list[Peer]:
    """Return the initial peers, then their replacements, each of the same client and rate as its predecessor."""
    generator = random.Random(seed)
    peers = draw_initial_peers(options, film_bytes_per_s, generator)
    for peer in peers:
        if options.mean_session_s and peer.is_seeder:
            end_s = (peer.start_s or 0) + generator.expovariate(1 / options.mean_session_s)
            if end_s < CHURN_DURATION_S:
                peers[peer.index] = replace(peer, end_s=end_s, leaves_silently=generator.random() < 0.5)
                peers.append(replace(peer, index=len(peers), start_s=end_s, rtt_s=generator.uniform(*RTT_RANGE_S)))
    return peers


def list_initial_seeders(peers: list[Peer]) -> list[Peer]:
    return [peer for peer in peers if peer.start_s is None and peer.is_seeder]


def compute_host_share(options: Options) -> float:
    """Return the host's fair share of a seeder that has unchoked it."""
    return 1 / min(options.leecher_count + 1, options.upload_slots)


def compute_floor_s(options: Options, peers: list[Peer], byte_count: int) -> float:
    """Return when the seeders have sent byte_count bytes, if each sends the host's share of its rate after one RTT.

    A client's limiter releases credit in steps, at a phase that is independent of the seek, so over all phases it
    sends what a smooth link sends. Credit that a client saved while idle, and prefetch, can beat this floor.
    """
    time_s, total_rate, bytes_lost_to_latency = math.inf, 0.0, 0.0
    for peer in sorted(list_initial_seeders(peers), key=lambda peer: peer.rtt_s):
        if peer.rtt_s < time_s:
            rate = peer.bytes_per_s * compute_host_share(options)
            total_rate += rate
            bytes_lost_to_latency += rate * peer.rtt_s
            time_s = (byte_count + bytes_lost_to_latency) / total_rate
    return time_s

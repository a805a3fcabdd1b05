"""The command line."""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path

from harness import get_binary


@dataclass(frozen=True)
class Options:
    output_directory: Path
    film: str
    playhead_directory: Path
    simulator: Path
    first_seed: int
    seed_count: int
    job_count: int
    libtorrent: int
    transmission: int
    aria2: int
    throughput_ratio: float
    piece_bytes: int
    limit_links: bool
    leecher_count: int
    leecher_lead_s: float
    transmission_leecher_count: int
    trader_count: int
    trader_throughput_ratio: float
    upload_slots: int
    mean_session_s: float
    utp: bool
    encryption: bool
    simulated: bool
    encoder: str
    rendition: str
    mpv: str | None
    mpv_options: list[str]
    tolerance_s: float
    seek_count: int
    open_delay_s: float
    check_first_segments_only: bool
    settings: list[tuple[str, object]]


def parse_setting(text: str) -> tuple[str, object]:
    """Parse KEY=VALUE. A VALUE that is not JSON is a string."""
    key, value = text.split("=", 1)
    try:
        return key, json.loads(value)
    except json.JSONDecodeError:
        return key, value


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def add_swarm_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("swarm").add_argument
    for client, count in [("libtorrent", 38), ("transmission", 9), ("aria2", 3)]:
        add(f"--{client}", type=int, default=count, help=f"the number of {client} seeders")
    add("--throughput-ratio", type=float, default=2, help="the summed upload limit over the film's bitrate")
    add("--piece-bytes", type=int, default=256 * 1024, help="the piece size of the v1 torrent")
    add("--limit-links", action="store_true", help="limit the upload in the network, not in the clients")
    add("--leecher-count", type=int, default=0, help="libtorrent downloaders that compete with the host")
    add("--leecher-lead-s", type=float, default=20, help="how long before the host the leechers join")
    add("--transmission-leecher-count", type=int, default=0, help="extra peers that upload while they download")
    add("--trader-count", type=int, default=0, help="libtorrent downloaders with 60%% of the pieces, which reciprocate")
    add("--trader-throughput-ratio", type=float, default=16, help="their summed upload limit over the bitrate")
    add("--upload-slots", type=int, default=8, help="of each libtorrent and Transmission seeder")
    add("--mean-session-s", type=float, default=0, help="the mean time until a seeder is replaced; 0 is never")
    add("--utp", action="store_true", help="the libtorrent seeders accept only uTP")
    add("--encryption", action="store_true", help="all seeders require RC4")
    add("--simulated", action="store_true", help="use simulated peers of the same kinds instead of the clients")


def add_viewer_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("host and viewer").add_argument
    add("--encoder", default="simulated", choices=["simulated", "x264"], help="x264 needs a real film")
    add("--rendition", default="720p", help="a video rendition, or source; with --mpv also original")
    add("--mpv", choices=["exact", "keyframes"], help="play a link in mpv, with this kind of seek")
    add("--mpv-option", dest="mpv_options", action="append", default=[], help="for example sid=no")
    add("--tolerance-s", type=float, default=0, help="of each open and seek; 0 is exact")
    add("--seek-count", type=int, default=32, help="per seed; a two-hour film allows 48")
    add("--open-delay-s", type=float, default=8, help="from the end of indexing to the first open")
    add("--set", dest="settings", type=parse_setting, action="append", default=[], help="a host's KEY=VALUE")


def parse_options(arguments: list[str]) -> Options:
    parser = argparse.ArgumentParser(prog="real_swarm", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add, simulator = parser.add_argument, get_binary("playhead-sim")
    add("output_directory", type=resolve_path, help="gets summary.json, and each seed's records and logs")
    add("--film", default="synthetic", help="a file, or synthetic or release, which are generated once (3 GB each)")
    add("--playhead-directory", type=resolve_path, default=simulator.parent, help="holds the binaries to measure")
    add("--first-seed", type=int, default=1, help="a seed determines the peers, their churn and the seek targets")
    add("--seed-count", type=int, default=10, help="the number of runs, whose waits are pooled")
    add("--job-count", type=int, default=5, help="the number of runs at a time")
    add("--check-first-segments-only", action="store_true", help="compare only each wait's segments with the reference")
    add_swarm_arguments(parser)
    add_viewer_arguments(parser)
    return Options(**vars(parser.parse_args(arguments)), simulator=simulator)

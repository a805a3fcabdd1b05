"""Times seeks of mpv and VLC on a kept film's own file, and on the same file from nginx, over a slow link.

It needs root and a network namespace of its own:

    PYTHONPATH=bench:tests/system unshare --net python3 bench/original_link.py
"""

import argparse
import multiprocessing
import random
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path

from harness import Environment, Process, run_command, wait_until
from real_swarm.peers import Peer
from real_swarm.relay import Relay, get_public_address
from real_swarm.report import describe_samples
from stock_players import Mpv, Vlc

CLIP_DURATION_S, CLIP_COUNT = 20, 30
PLAYBACK_S = 2
TARGET_SPACING_S = 45


def write_film(path: Path) -> None:
    """Write 10 minutes of 1080p H.264 at 9 Mbit/s, with keyframes 4 s apart and 5.1 sound."""
    clip = path.with_name("clip.mkv")
    arguments = (
        "-v error -f lavfi -i testsrc2=s=1920x800:r=24,noise=c0s=9:c0f=t -f lavfi -i anoisesrc=r=48000"
        f" -t {CLIP_DURATION_S} -c:v libx264 -preset superfast -b:v 8500k -g 96 -c:a ac3 -ac 6"
    )
    run_command("ffmpeg", *arguments.split(), clip)
    run_command("mkvmerge", "--quiet", "--output", path, clip, *[f"+{clip}"] * (CLIP_COUNT - 1))


def start_playhead(environment: Environment, film: Path, server: Peer) -> str:
    """Return the link to the film once the host has kept it, and its swarm has gone."""
    swarm = environment.start_swarm(film, throughput_ratio=60, piece_bytes=2 << 20)
    config = {"listen": f"{server.address}:{server.port}", "encoder.backend": "x264", "log_level": "info"}
    host = environment.start_host(config | {"source.keep": None, "source.bytes_per_second": 100_000_000})
    film_id = host.add_film(swarm.torrent_path)
    wait_until(lambda: host.list_events("source_replicated"), "the film to be kept", timeout_s=300)
    swarm.kill()
    link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "original": True})
    return str(link["file_url"]).replace(str(server.address), str(get_public_address(server)))


def start_nginx(environment: Environment, film: Path, server: Peer) -> str:
    directory = environment.directory
    paths = "".join(f"{kind}_temp_path {directory};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/nginx.pid; events {{}} http {{ access_log off; sendfile on;"
        f" {paths} server {{ listen {server.address}:{server.port}; root {film.parent}; }} }}"
    )
    command: list[str | Path] = ["/usr/sbin/nginx", "-e", "stderr", "-c", directory / "nginx.conf"]
    environment.start_process(Process(command, directory / "nginx.log"))
    return f"http://{get_public_address(server)}:{server.port}/{film.name}"


def measure_seeks(player: Mpv | Vlc, url: str, targets_s: list[int]) -> list[float]:
    waits_s = []
    with closing(player):
        player.open_url(url, 0)
        for target_s in targets_s:
            time.sleep(PLAYBACK_S)
            start_time = time.monotonic()
            player.seek(target_s)
            waits_s.append(time.monotonic() - start_time)
    return waits_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mbit-per-s", type=float, default=20)
    parser.add_argument("--rtt-ms", type=float, default=40)
    parser.add_argument("--round-count", type=int, default=3, help="each has 12 seeks per player and server")
    options = parser.parse_args()
    run_command("ip", "link", "set", "lo", "up")
    servers = [Peer(index, "server", round(options.mbit_per_s * 1e6 / 8), options.rtt_ms / 1000) for index in (0, 1)]
    multiprocessing.Process(target=Relay(servers, limits_links=True).run, daemon=True).start()
    with tempfile.TemporaryDirectory() as name, closing(Environment(Path(name))) as environment:
        film = Path(name, "film.mkv")
        write_film(film)
        urls = {"nginx": start_nginx(environment, film, servers[0])}
        urls["playhead"] = start_playhead(environment, film, servers[1])
        waits_s: dict[tuple[str, str], list[float]] = defaultdict(list)
        for generator in map(random.Random, range(options.round_count)):
            starts_s = range(TARGET_SPACING_S, CLIP_DURATION_S * CLIP_COUNT - TARGET_SPACING_S, TARGET_SPACING_S)
            targets_s = generator.sample([start_s + generator.randrange(8) for start_s in starts_s], len(starts_s))
            for server, url in urls.items():
                waits_s["mpv", server] += measure_seeks(Mpv(Path(name), []), url, targets_s)
                waits_s["vlc", server] += measure_seeks(Vlc(), url, targets_s)
        for (player, server), samples in sorted(waits_s.items()):
            print(player, server, describe_samples(samples), f"mean {sum(samples) / len(samples):.2f}")


if __name__ == "__main__":
    main()

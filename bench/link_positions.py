"""Compares the position that the fleet stores for a link with the one that a real player shows.

Run it after `make build`: PYTHONPATH=bench:tests/system /usr/bin/python3 bench/link_positions.py
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from stock_players import Mpv, Vlc

from harness import Environment, Host, get_json, run_command, send_request, wait_until

# Filler data makes a small picture as large as a real film, of which mpv's cache holds 7 minutes.
FILM_OPTIONS = (
    "-v error -f lavfi -i testsrc2=size=160x90:rate=24 -f lavfi -i sine -t 1200 -c:v libx264 -preset ultrafast -g 96"
    " -b:v 3M -minrate 3M -maxrate 3M -bufsize 1M -x264-params nal-hrd=cbr -pix_fmt yuv420p -c:a aac"
)
PLAYED_S = 30
PAUSED_S = 30


def measure_errors(host: Host, film_id: str, case: tuple[str, str]) -> str:
    player_name, link_name = case
    headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', ' '.join(case))}"}
    url = host.call_api("POST", "/v1/me/devices", headers=headers)["url"]
    errors = []

    def play_and_compare(phase: str) -> None:
        time.sleep(PLAYED_S)
        stored = get_json(send_request("GET", f"{host.url}/v1/me/films/{film_id}", headers=headers))
        errors.append(f"{phase} {stored['position_s'] - (player.get_position_s() or 0):+.1f}")

    directory = host.data_directory.with_name("-".join(case))
    directory.mkdir()
    player: Mpv | Vlc = Mpv(directory, []) if player_name == "mpv" else Vlc()
    with closing(player):
        player.open_url(f"{url}play/{film_id}/{link_name}", 0)
        play_and_compare("start")
        player.toggle_pause()
        time.sleep(PAUSED_S)
        player.toggle_pause()
        play_and_compare("pause")
        player.seek(660)
        play_and_compare("far seek")
        player.seek(750)
        play_and_compare("seek 60 s ahead")
    return f"{player_name}, {link_name}: {', '.join(errors)}"


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        path = environment.directory / "film.mkv"
        run_command("ffmpeg", *FILM_OPTIONS.split(), path)
        host = environment.start_host({"encoder.backend": "x264", "log_level": "info"})
        film_id = host.add_film(environment.start_swarm(path, throughput_ratio=1000).torrent_path)
        wait_until(
            lambda: bool(host.call_api("GET", f"/v1/films/{film_id}")["source"]["state"] == "kept"), "the library", 300
        )
        cases = [(player, link) for player in ("mpv", "VLC") for link in ("original", "source.m3u8")]
        print(f"the stored minus the shown position in seconds, {PLAYED_S} s after each event")
        with ThreadPoolExecutor(len(cases)) as pool:
            print(*pool.map(partial(measure_errors, host, film_id), cases), sep="\n")


if __name__ == "__main__":
    main()

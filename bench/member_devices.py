"""Has a member use real Kodi, Stremio's client library, mpv and a TV's browser at once, and times their revocation.

Kodi browses the WebDAV tree, plays, seeks and resumes. The TV pairs and plays with a remote control. A film that is
stopped in mpv resumes in a fresh browser at another host after a kill. It needs root and a network namespace:

    PYTHONPATH=bench:tests/system unshare --net python3 bench/member_devices.py
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any

import psutil
from kodi_player import Kodi
from stock_players import Mpv

from harness import Cluster, Environment, Host, make_sample_film, run_command, send_request, wait_until
from harness.browser import run_scenario
from harness.commands import get_output, run_on_host
from harness.local_films import list_films, vary_film, write_tree
from harness.tv_browser import TvBrowser

SOURCES = "<sources><video><source><name>Playhead</name><path>{}</path></source></video></sources>"
STREMIO_CLIENT = Path(__file__).parents[1] / "web/tests/stremio_client.js"
PLAYED_S = 20
# With its default cache, mpv would have all of this small film, and would play it without the fleet.
MPV_SETTINGS = ["demuxer-max-bytes=2MiB", "demuxer-max-back-bytes=0"]


def call_as_member(host: Host, method: str, path: str, **options: Any) -> Any:
    headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', 'ada')}"}
    return host.call_api(method, path, headers=headers, **options)


def list_files(kodi: Kodi, url: str) -> list[str]:
    """Walk the tree with Kodi's own client, and have its video window probe each directory's files."""
    kodi.call_method("GUI.ActivateWindow", window="videos", parameters=[url])
    time.sleep(2)
    files = []
    for entry in kodi.call_method("Files.GetDirectory", directory=url, media="video").get("files", []):
        is_file = entry["file"].endswith(".strm")
        files += [entry["file"]] if is_file else list_files(kodi, entry["file"])
    return files


def wait_for_position(kodi: Kodi, position_s: float) -> float:
    """Return the seconds until Kodi's clock has run for 1 s from position_s."""
    start_time = time.monotonic()
    wait_until(lambda: position_s + 1 < (kodi.get_position_s() or 0) < position_s + 15, f"Kodi to reach {position_s} s")
    return time.monotonic() - start_time - 1


def check_tree(host: Host, kodi: Kodi, url: str) -> None:
    files = list_files(kodi, url)
    print("files:", *(file.removeprefix(url) for file in files), sep="\n  ")
    assert len(files) == 8, "each of the four films is in its directory and in Recently added"
    assert not host.list_events("viewing_opened") and not host.list_events("playhead_changed"), "browsing read a film"

    kodi.open_url(files[0])
    for position_s in (400, 100, 250):
        kodi.seek(position_s)
        print(f"seek to {position_s} s: plays after {wait_for_position(kodi, position_s):.1f} s")
    time.sleep(PLAYED_S)
    stopped_at_s = kodi.get_position_s() or 0
    kodi.call_method("Player.Stop", playerid=1)
    time.sleep(5)
    (item,) = call_as_member(host, "GET", "/v1/me/continue")["items"]
    print(f"stopped at {stopped_at_s:.1f} s; the fleet has {item['position_s']:.1f} s")
    assert abs(item["position_s"] - stopped_at_s) <= 10

    (unfinished,) = list_files(kodi, url + "Continue%20watching/")
    kodi.open_url(unfinished)
    wait_for_position(kodi, item["position_s"])
    print(f"resumed from Continue watching at {kodi.get_position_s():.1f} s")


def check_resume(cluster: Cluster, directory: Path, film_id: str, rendition: str) -> None:
    first_host, *other_hosts = cluster.hosts
    url = call_as_member(first_host, "POST", "/v1/me/devices")["url"] + f"play/{film_id}/{rendition}"
    with closing(Mpv(directory, [])) as mpv:
        mpv.open_url(url, 0)
        mpv.seek(301)
        time.sleep(PLAYED_S)
        stopped_at_s = mpv.get_position_s()
    first_host.kill()
    token = other_hosts[0].make_token("viewer", "--member", "ada")
    resumed_at_s = run_scenario("sofa.readFirstPosition", other_hosts[0], film_id, viewer_token=token)
    print(
        f"mpv stopped at {stopped_at_s:.1f} s; after a kill, a browser at another host resumed at {resumed_at_s:.1f} s"
    )
    assert abs(resumed_at_s - stopped_at_s) <= 10
    first_host.start()
    cluster.wait_until_converged()


def pair_and_play(host: Host, tv: TvBrowser, film_id: str) -> None:
    tv.wait_for("!!document.querySelector('.pairing button')")
    tv.move_focus("Down", ".pairing button")
    tv.press_key("Return")
    code = tv.wait_for("document.querySelector('.pairing-code')?.textContent")
    call_as_member(host, "POST", "/v1/pairings/approve", json={"code": code})
    tv.wait_for("!!document.querySelector('.film-card')")
    tv.move_focus("Down", f"[href='#film={film_id}']")
    tv.press_key("Return")
    tv.wait_for("document.querySelector('video')?.played.length > 0")


def count_connections(cluster: Cluster, program_name: str) -> int:
    """Return the number of connections that the hosts keep open to this benchmark's programs of that name."""
    programs = [child for child in psutil.Process().children(recursive=True) if child.name() == program_name]
    clients = {connection.laddr for program in programs for connection in program.connections("tcp")}
    connections = [connection for host in cluster.hosts for connection in psutil.Process(host.pid).connections("tcp")]
    return sum(other.raddr in clients and other.status == psutil.CONN_ESTABLISHED for other in connections)


def has_stopped(mpv: Mpv) -> bool:
    with suppress(RuntimeError):
        mpv.get_position_s()
        return False
    return True


def time_revocation(host: Host, conditions: dict[str, Callable[[], object]]) -> None:
    assert not [name for name, has_ended in conditions.items() if has_ended()], "it has ended before the revocation"

    def measure_delay_s(name: str) -> float:
        wait_until(conditions[name], name, 300)
        return time.monotonic() - start_time

    start_time = time.monotonic()
    host.call_api("POST", "/v1/revocations", json={"member": "ada"})
    with ThreadPoolExecutor(len(conditions)) as pool:
        for name, delay_s in zip(conditions, pool.map(measure_delay_s, conditions)):
            print(f"{delay_s:5.1f} s after the revocation: {name}")


def run_benchmark(environment: Environment, rendition: str, stack: ExitStack) -> None:
    directory = environment.directory
    content = make_sample_film(directory / "film.mkv", 600, "640x360").path.read_bytes()
    names = [*(f"Tom.&.Ann.S01E{episode}.mkv" for episode in (1, 2, 10)), "Amélie.2001.1080p.mkv"]
    tree = write_tree(directory / "films", {name: vary_film(content, number) for number, name in enumerate(names)})
    cluster = environment.start_cluster(3, {"encoder.backend": "x264"})
    host, link_name = cluster.hosts[0], rendition if rendition == "original" else f"{rendition}.m3u8"
    get_output(run_on_host(host, "add", tree))
    film_id = list_films(host)["Amélie (2001)"]["film_id"]
    kodi_device, mpv_device, stremio_device = (
        call_as_member(other, "POST", "/v1/me/devices", json={"rendition": rendition}) for other in cluster.hosts
    )
    write_tree(directory, {".kodi/userdata/sources.xml": SOURCES.format(kodi_device["webdav_url"]).encode()})
    kodi = stack.enter_context(closing(Kodi(directory)))
    check_tree(host, kodi, kodi_device["webdav_url"])
    kodi.call_method("Player.Stop", playerid=1)
    check_resume(cluster, directory, film_id, link_name)

    tv = stack.enter_context(closing(TvBrowser(f"{cluster.hosts[1].url}/", directory)))
    pair_and_play(host, tv, film_id)
    streams = json.loads(run_command("node", STREMIO_CLIENT, stremio_device["manifest_url"], "tom & ann"))["streams"]
    players = {}
    for name, url in (("mpv", f"{mpv_device['url']}play/{film_id}/{link_name}"), ("Stremio", streams[0]["url"])):
        (directory / name).mkdir()
        players[name] = stack.enter_context(closing(Mpv(directory / name, MPV_SETTINGS)))
        players[name].open_url(url, 0)
    films_url = kodi_device["webdav_url"] + "Films/"
    kodi.open_url(list_files(kodi, films_url)[0])
    time.sleep(5)
    conditions: dict[str, Callable[[], object]] = {
        "Kodi lists no film": lambda: not (kodi.call_method("Files.GetDirectory", directory=films_url) or {}).get(
            "files"
        ),
        "the add-on is refused": lambda: not send_request("GET", stremio_device["manifest_url"]).ok,
        "the TV has stopped": lambda: tv.run_script("document.querySelector('video')?.paused ?? true"),
        "Kodi has played its buffer": lambda: kodi.get_position_s() is None,
        "mpv has played its buffer": lambda: has_stopped(players["mpv"]),
        "Stremio's stream has played its buffer": lambda: has_stopped(players["Stremio"]),
    }
    if rendition == "original":
        conditions["no host sends to mpv or Stremio's stream"] = lambda: count_connections(cluster, "mpv") == 0
    time_revocation(cluster.hosts[2], conditions)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rendition", default="original", help="the devices' rendition: original, auto, 360p")
    arguments = parser.parse_args()
    subprocess.run("ip link set lo up".split(), check=True)
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        run_benchmark(stack.enter_context(closing(Environment(Path(name)))), arguments.rendition, stack)


if __name__ == "__main__":
    main()

"""Has real Kodi browse a device's WebDAV tree, play from it, seek, resume, and lose its access.

It needs root and a network namespace of its own:

    PYTHONPATH=bench:tests/system unshare --net python3 bench/kodi_tree.py
"""

import argparse
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import Any

from kodi_player import Kodi

from harness import Environment, Host, make_sample_film, wait_until
from harness.releases import seed_release

CONFIG = {"encoder.backend": "x264", "owner.prefetch_whole_film": False, "source.fetch_without_viewers": False}
SOURCES = "<sources><video><source><name>Playhead</name><path>{}</path></source></video></sources>"
PLAYED_S = 20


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

    host.call_api("POST", "/v1/revocations", json={"member": "ada"})
    kodi.seek(500)
    wait_until(lambda: kodi.get_position_s() is None, "Kodi to stop")
    assert not (kodi.call_method("Files.GetDirectory", directory=url + "Films/", media="video") or {}).get("files")
    print("after the revocation, Kodi has stopped and lists nothing")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rendition", default="original", help="the device's rendition: original, auto, 360p")
    arguments = parser.parse_args()
    subprocess.run("ip link set lo up".split(), check=True)
    with tempfile.TemporaryDirectory() as name, closing(Environment(Path(name))) as environment:
        directory = Path(name)
        content = make_sample_film(directory / "film.mkv", 600, "640x360").path.read_bytes()
        host = environment.start_host(CONFIG)
        episodes = {f"Tom.&.Ann.S01E{episode}.mkv": content for episode in (1, 2, 10)}
        with (
            seed_release(environment, "Tom.&.Ann.S01", episodes) as series,
            seed_release(environment, "Amélie.2001.1080p", {"Amélie.2001.1080p.mkv": content}) as film,
        ):
            host.add_film(series.torrent_path)
            host.add_film(film.torrent_path)
            for record in host.call_api("GET", "/v1/films")["films"]:
                host.wait_until_indexed(record["film_id"])
            url = call_as_member(host, "POST", "/v1/me/devices", json={"rendition": arguments.rendition})["webdav_url"]
            sources_path = directory / ".kodi/userdata/sources.xml"
            sources_path.parent.mkdir(parents=True)
            sources_path.write_text(SOURCES.format(url))
            with closing(Kodi(directory)) as kodi:
                check_tree(host, kodi, url)


if __name__ == "__main__":
    main()

"""Data directories that an earlier release wrote.

To write an archive: PLAYHEAD_BIN_DIR=<that release's programs> python3 -m harness.previous_release NAME, in
tests/system. NAME is the release's entry in RELEASES.
"""

import ctypes
import json
import shutil
import sys
import tarfile
import tempfile
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from .cluster import Cluster, Etcd
from .commands import get_output, run_on_host
from .disk_faults import wait_for_state
from .environment import Environment
from .films import Film
from .host import Host
from .process import Json, run_command, wait_until
from .releases import seed_release

# fd916d25 is the commit before the catalogue's entries became CRDTs.
RELEASES = ["0.1.0", "0.2.0", "0.3.0", "fd916d25", "fd623264"]
RELEASES_WITH_UPLOADS = RELEASES[4:]
HOST_CONFIG: Json = {"encoder.backend": "x264", "owner.run_ahead_s": 32, "source.keep": None}
RENDITION = "360p"
POSTER = b"\x89PNG\r\n\x1a\n" + bytes(100)
# The archives' trash must not expire as they age.
TRASH_RETENTION_S = 100 * 365 * 86400
SWARM_OPTIONS: Json = {"torrent_version": "v1", "piece_bytes": 16384}


@dataclass
class Deployment:
    """A single host or a fleet of three, with the film "prepared" fully saved and the start of the film "partial".

    From release 0.2.0 on, it also has the whole source of the film "unwatched", and no segment of that film.
    From release 0.3.0 on, it keeps the renamed film "dubbed", which has an audio file, has removed the film
    "removed", and has revoked the member "ada".
    From fd623264 on, it has what add_uploads_and_member() stores, and a backup.
    """

    directory: Path
    hosts: list[Host]
    # By film name, what GET /v1/films/{id} returned.
    descriptions: Json

    def get_film(self, name: str) -> Film:
        return Film(self.directory.parent / f"{name}.mkv", "x264")

    def read_segments(self, name: str) -> dict[tuple[str, int], bytes]:
        """Return the content of the film's segment files by rendition and index, as the earlier release wrote them."""
        paths = self.directory.glob(f"host-*/segments/{self.descriptions[name]['film_id']}/*/*/*.seg")
        return {(path.parent.name, int(path.stem)): path.read_bytes()[24:] for path in paths}


def get_archive_path(release: str) -> Path:
    return Path(__file__).parents[1] / f"data/release-{release}.tar.xz"


def start_upgraded_deployment(environment: Environment, kind: str, release: str) -> Deployment:
    """Start this release on copies of the data directories of kind, "single" or "fleet", that release wrote."""
    with tarfile.open(get_archive_path(release)) as archive:
        archive.extractall(environment.directory / "archive")
    directory = environment.directory / "archive" / kind
    config = dict(HOST_CONFIG)
    if release in RELEASES_WITH_UPLOADS:
        config["store.trash_retention_s"] = TRASH_RETENTION_S
        shutil.copyfile(directory.parent / "secret", environment.directory / "secret")
    if kind == "fleet":
        etcd = Etcd(environment.directory, "etcd")
        peer_url = etcd.command[etcd.command.index("--listen-peer-urls") + 1]
        membership = [f"--initial-cluster=default={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
        run_command(
            "etcdctl", "snapshot", "restore", directory / "etcd.db", "--data-dir", etcd.data_directory, *membership
        )
        config["cluster.etcd"] = [environment.start_process(etcd).url]
    copies = [
        shutil.copytree(path, environment.directory / f"upgraded-{path.name}") for path in directory.glob("host-*")
    ]
    hosts = [environment.start_host(config | {"data_dir": path}) for path in copies]
    if kind == "fleet":
        Cluster(etcd, config, hosts).wait_until_converged()
    return Deployment(directory, hosts, json.loads((directory / "films.json").read_text()))


def rename_profile(host: Host, film_id: str, profile: str) -> None:
    """Move the film's segment files on a stopped host to profile. Their checksums cover their names."""
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    compute_checksum.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    compute_checksum.restype = ctypes.c_uint64
    root = host.data_directory / "segments"
    (directory,) = (root / film_id).iterdir()
    for path in directory.rename(directory.with_name(profile)).glob("*/*.seg"):
        name, stored = bytes(path.relative_to(root)), path.read_bytes()
        checksum = compute_checksum(stored[24:], len(stored) - 24, compute_checksum(name, len(name), 0))
        path.write_bytes(stored[:16] + checksum.to_bytes(8, "little") + stored[24:])


def write_film(path: Path, duration_s: int) -> None:
    subtitles = path.with_suffix(".srt")
    subtitles.write_text("1\n00:00:01,000 --> 00:00:03,000\nBonjour\n")
    inputs = "-f lavfi -i testsrc2=size=64x36:rate=4 -f lavfi -i anullsrc".split()
    options = f"-t {duration_s} -c:v libx264 -g 12 -pix_fmt yuv420p -c:a aac -c:s srt".split()
    run_command(
        "ffmpeg", "-v", "error", *inputs, "-i", subtitles, "-map", "0", "-map", "1", "-map", "2", *options, path
    )
    subtitles.unlink()


def add_unwatched_film(environment: Environment, hosts: list[Host], path: Path) -> str:
    """Return the film's id once the hosts have its whole source."""
    film_id = hosts[0].add_film(environment.start_swarm(path, **SWARM_OPTIONS).torrent_path)

    def count_copies() -> int:
        return sum(any(host.data_directory.glob(f"source-replicas/{film_id}/source*/*/0.seg")) for host in hosts)

    wait_until(lambda: count_copies() >= min(len(hosts), 2), "the copies of the film's only chunk")
    return film_id


def add_library_films(environment: Environment, host: Host, content_directory: Path) -> dict[str, str]:
    """Return the id of the film that stays."""
    files = {"Film.mkv": content_directory / "dubbed.mkv", "Film.fre.ac3": content_directory / "dubbed.ac3"}
    with seed_release(environment, "Film", {name: path.read_bytes() for name, path in files.items()}) as release:
        film_id = host.add_film(release.torrent_path)
        wait_for_state(host, film_id, "kept")
    get_output(run_on_host(host, "rename", film_id, "Renamed"))
    removed_id = host.add_film(environment.start_swarm(content_directory / "removed.mkv", **SWARM_OPTIONS).torrent_path)
    get_output(run_on_host(host, "remove", removed_id))
    host.call_api("POST", "/v1/revocations", json={"member": "ada"})
    return {"dubbed": film_id}


def add_uploads_and_member(host: Host, directory: Path) -> dict[str, str]:
    """Upload two films and remove one. Give the member "bob" a position, a device and a removed device."""
    film_id, trashed_id = (
        get_output(run_on_host(host, "add", directory.parent / f"{name}.mkv")).strip()
        for name in ("uploaded", "trashed")
    )
    get_output(run_on_host(host, "edit", film_id, "--synopsis", "Plot", "--poster", directory.parent / "image.png"))
    get_output(run_on_host(host, "remove", trashed_id))
    headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', 'bob')}"}
    host.call_api("PUT", f"/v1/me/films/{film_id}", headers=headers, json={"position_s": 12})
    devices = {
        name: host.call_api("POST", "/v1/me/devices", headers=headers, json={"name": name}) for name in ("Kodi", "Lost")
    }
    host.call_api("DELETE", f"/v1/me/devices/{devices['Lost']['device_id']}", headers=headers)
    paths = {name: urlsplit(device["url"]).path for name, device in devices.items()}
    (directory / "member.json").write_text(json.dumps({"device_paths": paths, "trashed_id": trashed_id}))
    return {"uploaded": film_id}


def fill_deployment(environment: Environment, directory: Path, release: str) -> None:
    cluster = environment.start_cluster(3, HOST_CONFIG) if directory.name == "fleet" else None
    hosts = cluster.hosts if cluster else [environment.start_host(HOST_CONFIG)]
    film_ids = {}
    directory.mkdir()
    if release != "0.1.0":
        film_ids["unwatched"] = add_unwatched_film(environment, hosts, directory.parent / "unwatched.mkv")
    if release not in ("0.1.0", "0.2.0"):
        film_ids |= add_library_films(environment, hosts[0], directory.parent)
    if release in RELEASES_WITH_UPLOADS:
        film_ids |= add_uploads_and_member(hosts[0], directory)
    for host in hosts:
        host.config["owner.prefetch_whole_film"] = False
        host.restart()
    swarms = {
        name: environment.start_swarm(directory.parent / f"{name}.mkv", **SWARM_OPTIONS)
        for name in ("prepared", "partial")
    }
    film_ids |= {name: hosts[0].add_film(swarm.torrent_path) for name, swarm in swarms.items()}
    get_output(run_on_host(hosts[0], "prepare", film_ids["prepared"]))
    viewing = hosts[0].open_viewing(film_ids["partial"], rendition=RENDITION)
    partial = hosts[0].call_api("GET", f"/v1/films/{film_ids['partial']}")
    for index in range(0, partial["segment_count"] // 2, 5):
        viewing.send_statement(position_s=index * partial["duration_s"] / partial["segment_count"], state="playing")
        viewing.fetch_segment(index + 5)
    viewing.close()
    wait_until(
        lambda: any(host.list_events("ownership_ended", film=film_ids["partial"]) for host in hosts), "idle hosts"
    )

    if release in RELEASES_WITH_UPLOADS:
        get_output(run_on_host(hosts[0], "backup", directory / "backup"))
    descriptions = {name: hosts[0].call_api("GET", f"/v1/films/{film_id}") for name, film_id in film_ids.items()}
    (directory / "films.json").write_text(json.dumps(descriptions))
    (directory / "export.jsonl").write_text(get_output(run_on_host(hosts[0], "catalogue", "export")))
    for number, host in enumerate(hosts):
        host.stop()
        shutil.copytree(host.data_directory, directory / f"host-{number}", ignore=shutil.ignore_patterns("*-reserve"))
    if cluster:
        run_command("etcdctl", "--endpoints", cluster.etcd.url, "snapshot", "save", directory / "etcd.db")


def write_archive(release: str) -> None:
    with tempfile.TemporaryDirectory() as name, closing(Environment(Path(name))) as environment:
        content = environment.directory / "archive"
        content.mkdir()
        write_film(content / "prepared.mkv", 10)
        write_film(content / "partial.mkv", 160)
        write_film(content / "unwatched.mkv", 20)
        write_film(content / "dubbed.mkv", 8)
        write_film(content / "removed.mkv", 6)
        run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "sine=d=8", "-b:a", "32k", content / "dubbed.ac3")
        if release in RELEASES_WITH_UPLOADS:
            write_film(content / "uploaded.mkv", 30)
            write_film(content / "trashed.mkv", 4)
            (content / "image.png").write_bytes(POSTER)
            shutil.copyfile(environment.directory / "secret", content / "secret")
        for kind in ("single", "fleet"):
            fill_deployment(environment, content / kind, release)
        with tarfile.open(get_archive_path(release), "w:xz") as archive:
            archive.add(content, ".")


if __name__ == "__main__":
    write_archive(sys.argv[1])

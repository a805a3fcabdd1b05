"""Times `playhead add`, `backup` and `restore` on three hosts of one machine.

    PYTHONPATH=bench:tests/system unshare --net python3 bench/uploads.py rate --link-mbit-s 1000 --directory DIRECTORY

rate compares one large file with `cp` and `sync` to two copies, and times viewers' seeks with and without the upload.
tree imports 1,000 files and a large film through a kill -9 of the command and of a host, and restores them on a new
fleet. Each host, the command and the viewers get their own cores if there are 20. It needs root.
Run `scripts/install-packages real-swarm` first.
"""

import argparse
import hashlib
import math
import os
import random
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import psutil
from real_swarm.report import describe_samples

from harness import Cluster, Environment, Host, Process, make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host
from harness.local_films import make_command, vary_film

HOST_COUNT = 3
COPY_COUNT = 2
CORES_PER_PROCESS = 4
TIMEOUT_S = 1800
VIEWED_DURATION_S = 4 * 3600
ALL_CORES = sorted(os.sched_getaffinity(0))
# Host N runs in the group FIRST_GROUP_ID + N, and the command in the next, which identifies their packets.
FIRST_GROUP_ID = 60_000


def use_cores(index: int) -> None:
    """Bind this thread, and the processes that it starts, to one group of cores."""
    if len(ALL_CORES) >= CORES_PER_PROCESS * (HOST_COUNT + 2):
        os.sched_setaffinity(0, ALL_CORES[CORES_PER_PROCESS * index : CORES_PER_PROCESS * (index + 1)])


def limit_links(rate_mbit_s: float) -> None:
    """Limit what each host and the command send over loopback to rate_mbit_s."""
    commands = [
        "tc qdisc add dev lo root handle 1: htb",
        "nft add table ip links",
        "nft add chain ip links output { type filter hook output priority 0 ; }",
    ]
    for index in range(HOST_COUNT + 1):
        commands += [
            f"tc class add dev lo classid 1:{index + 1} htb"
            f" rate {rate_mbit_s}mbit burst 256k cburst 256k quantum 65536",
            f"nft add rule ip links output meta skgid {FIRST_GROUP_ID + index} meta priority set 1:{index + 1}",
        ]
    for command in commands:
        subprocess.run(command.split(), check=True)


def assign_link(process: Process, index: int) -> None:
    process.command[:0] = ["setpriv", f"--regid={FIRST_GROUP_ID + index}", "--keep-groups", "--pdeathsig=KILL"]


def start_fleet(environment: Environment, options: argparse.Namespace) -> Cluster:
    config = {"log_level": "info", "store.quota_bytes": 200 * 10**9}
    cluster = environment.start_cluster(0, config | {"edge.transfer_bytes_per_second": options.transfer_bytes_per_s})
    for index in range(HOST_COUNT):
        use_cores(index)
        host = Host(environment.directory, f"host-{len(environment.processes)}", cluster.config)
        assign_link(host, index)
        cluster.hosts.append(environment.start_process(host))
    use_cores(HOST_COUNT)
    cluster.wait_until_converged()
    return cluster


def write_large_film(directory: Path, size_gb: float) -> Path:
    path = make_synthetic_film(directory / "Large.mkv", duration_s=7200, size_bytes=int(size_gb * 1e9)).path
    os.sync()
    return path


def change_film(path: Path) -> None:
    with path.open("ab") as file:
        file.write(vary_film(b"", random.getrandbits(60)))


def measure_duration_s(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def get_cpu_s(process: Process) -> float:
    return float(sum(psutil.Process(process.pid).cpu_times()[:2]))


def get_peak_rss_mb(process: Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1000


def start_command(host: Host, *arguments: str | Path) -> Process:
    log_path = host.log_path.with_name(f"command-{time.monotonic_ns()}.log")
    command = make_command(host, host.url, log_path, *arguments)
    assign_link(command, HOST_COUNT)
    command.spawn()
    return command


def finish_command(command: Process, expected_code: int = 0) -> tuple[float, int]:
    """Return the command's CPU seconds and its peak memory in MB."""
    usage = (0.0, 0)
    while command.is_running():
        with suppress(OSError, IndexError, psutil.Error):
            usage = get_cpu_s(command), get_peak_rss_mb(command)
        time.sleep(0.02)
    assert command.wait_for_exit() == expected_code, [
        line for line in command.read_log().splitlines() if not line.startswith(("added", "copied", "restored"))
    ][-10:]
    return usage


def purge_film(cluster: Cluster, film_id: str) -> None:
    get_output(run_on_host(cluster.hosts[0], "remove", "--purge", film_id))
    directories = [host.data_directory / "source-replicas" / film_id for host in cluster.hosts]
    wait_until(lambda: not any(path.exists() for path in directories), "the copies to be deleted", TIMEOUT_S)


def find_film_id(command: Process) -> str:
    return next(line for line in command.read_log().splitlines() if len(line) == 40 and line.isalnum())


def copy_film(path: Path) -> float:
    copies = [path.with_name(f"copy-{index}") for index in range(COPY_COUNT)]
    start_time = time.monotonic()
    script = 'cp --reflink=never "$1" "$2" && sync "$2"'
    for child in [subprocess.Popen(["sh", "-c", script, "sh", path, copy]) for copy in copies]:
        assert child.wait() == 0
    duration_s = time.monotonic() - start_time
    for copy in copies:
        copy.unlink()
    return duration_s


def seek_repeatedly(host: Host, film_id: str, rendition: str, phase: list[str], waits: dict[str, list[float]]) -> None:
    """Seek about once a second until phase is empty. No position is visited twice."""
    use_cores(HOST_COUNT + 1)
    generator = random.Random(film_id + rendition)
    viewing = host.open_viewing(film_id, rendition=rendition)
    playlist = viewing.request_path(f"{rendition}/index.m3u8").text
    starts_s = [0.0]
    for line in playlist.splitlines():
        if line.startswith("#EXTINF:"):
            starts_s.append(starts_s[-1] + float(line[8:].partition(",")[0]))
    indexes = list(range(10, len(starts_s) - 20, 12))
    generator.shuffle(indexes)
    while names := list(phase):
        index, start_time = indexes.pop(), time.monotonic()
        viewing.seek(starts_s[index] + 0.01)
        viewing.fetch_segment(index)
        if names == phase:
            waits[f"{rendition}, {names[0]}"].append(1000 * (time.monotonic() - start_time))
        time.sleep(generator.uniform(0.2, 1))


def measure_upload(cluster: Cluster, host: Host, path: Path, roofline_mb_s: float) -> str:
    """Add the file at path, print its rate and its cost, and return the film's id."""
    size_mb = path.stat().st_size / 1e6
    start_cpu_s, start_time = sum(map(get_cpu_s, cluster.hosts)), time.monotonic()
    command = start_command(host, "add", path)
    cpu_s, rss_mb = finish_command(command)
    rate_mb_s, host_cpu_s = size_mb / (time.monotonic() - start_time), sum(map(get_cpu_s, cluster.hosts)) - start_cpu_s
    print(
        f"{size_mb:.0f} MB at {rate_mb_s:.0f} MB/s, {rate_mb_s / roofline_mb_s:.0%} of {roofline_mb_s:.0f};"
        f" CPU s per GB: command {1000 * cpu_s / size_mb:.1f}, hosts {1000 * host_cpu_s / size_mb:.1f};"
        f" peak MB: command {rss_mb}, hosts {max(map(get_peak_rss_mb, cluster.hosts))}",
        flush=True,
    )
    return find_film_id(command)


def measure_rate(environment: Environment, options: argparse.Namespace) -> None:
    cluster, path = start_fleet(environment, options), write_large_film(environment.directory, options.size_gb)
    film_ids = []
    for seed in range(options.viewer_count):
        film = make_synthetic_film(
            path.with_name("Viewed.mkv"), duration_s=VIEWED_DURATION_S, size_bytes=10**9, seed=seed
        )
        film_ids.append(get_output(run_on_host(cluster.hosts[0], "add", film.path)).strip())
    phase, waits = ["warm-up"], defaultdict[str, list[float]](list)
    viewers = [
        threading.Thread(target=seek_repeatedly, args=(cluster.hosts[index % HOST_COUNT], film_id, name, phase, waits))
        for index, film_id in enumerate(film_ids)
        for name in ("720p", "source")
    ]
    for viewer in viewers:
        viewer.start()
    try:
        for index in range(options.repeat_count):
            change_film(path)
            os.sync()
            phase[0] = "copying"
            roofline_mb_s = min(path.stat().st_size / 1e6 / copy_film(path), (options.link_mbit_s or math.inf) / 8)
            os.sync()
            phase[0] = "idle"
            time.sleep(options.idle_s if viewers else 0)
            phase[0] = "uploading"
            film_id = measure_upload(cluster, cluster.hosts[index % HOST_COUNT], path, roofline_mb_s)
            phase[0] = "purging"
            purge_film(cluster, film_id)
    finally:
        phase.clear()
    for viewer in viewers:
        viewer.join()
    for name in sorted(name for name in waits if name.endswith(("idle", "copying", "uploading"))):
        print(f"seeks in {name}, ms: {describe_samples(waits[name])}")


def write_odd_tree(directory: Path) -> tuple[int, int]:
    """Write 1,000 files, and return the numbers of films and of files that must be skipped."""
    template = make_synthetic_film(directory / "template.mkv", duration_s=10, size_bytes=600_000).path
    video, subtitles = template.read_bytes(), b"1\n00:00:01,000 --> 00:00:02,000\nHello\n"
    template.unlink()
    stems = [
        "Film.{}.1999.1080p.x264-GRP",
        "-{} (2001)",
        "a\n{}",
        "Am\udce9lie {}",
        "映画 {}",
        "$(x) '{}\"",
        "é" * 120 + "{}",
    ]
    for number in range(1000):
        path = directory / f"d {number % 7}" / f"{number % 3}" / (stems[number // 2 % len(stems)].format(number // 2))
        if number < 200:
            path = directory / "flat" / path.name
        path.parent.mkdir(parents=True, exist_ok=True)
        if number < 200 and number % 2:
            Path(f"{path}.en.srt").write_bytes(subtitles)
        elif number < 940:
            Path(f"{path}.mkv").write_bytes(vary_film(video, number))
        else:
            Path(f"{path}.mkv").write_bytes([b"", video, random.randbytes(100_000)][number % 3])
            Path(f"{path}.mkv").chmod(0 if number % 3 == 1 else 0o644)
    return 840, 60


def hash_files(paths: list[Path]) -> list[str]:
    def hash_file(path: Path) -> str:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()

    with ThreadPoolExecutor() as pool:
        return sorted(pool.map(hash_file, paths))


def wait_for_large_film(host: Host, size: int, share: float) -> None:
    def has_share() -> bool:
        films = host.call_api("GET", "/v1/films?query=Large")["films"]
        return any((film["source"] or {}).get("stored_bytes", 0) > share * size for film in films)

    wait_until(has_share, f"{share:.0%} of the large film", TIMEOUT_S)


def count_kept_films(host: Host) -> int:
    films = host.call_api("GET", "/v1/films?limit=1000")["films"]
    assert all(film["state"] == "ready" and film["source"]["state"] == "kept" for film in films)
    return len(films)


def measure_tree(environment: Environment, options: argparse.Namespace) -> None:
    cluster = start_fleet(environment, options)
    tree, backup = environment.directory / "tree", environment.directory / "backup"
    (tree / "d 3").mkdir(parents=True)
    film_count, skipped_count = write_odd_tree(tree)
    large_path = write_large_film(tree / "d 3", options.size_gb)
    host, size, start_time = cluster.hosts[0], large_path.stat().st_size, time.monotonic()
    tokens = [host.make_token("viewer", "--member", name) for name in ("revoked", "admitted")]
    host.call_api("POST", "/v1/revocations", json={"member": "revoked"})
    command = start_command(host, "add", tree)
    wait_for_large_film(host, size, 0.3)
    command.kill()
    command = start_command(host, "add", tree)
    wait_for_large_film(host, size, 0.6)
    victim = max(cluster.hosts, key=lambda other: len(list(other.data_directory.glob("source-replicas/*/*/*/*.seg"))))
    victim.kill()
    time.sleep(2)
    victim.start()
    _, rss_mb = finish_command(command, 2)
    lines = command.read_log().split("\n")
    assert sum(line.startswith("skipped ") for line in lines) == skipped_count
    print(f"import: {time.monotonic() - start_time:.0f} s, peak {rss_mb} MB; {lines[-2]}")
    wait_until(lambda: run_on_host(host, "status").returncode == 0, "the repairs", TIMEOUT_S)
    assert count_kept_films(host) == film_count + 1
    print(f"second import: {measure_duration_s(lambda: finish_command(start_command(host, 'add', tree), 2)):.0f} s")
    assert count_kept_films(host) == film_count + 1

    originals = [path for path in tree.rglob("*") if path.is_file() and path.stat().st_mode & 0o400]
    expected_hashes = hash_files([path for path in originals if path.stat().st_size not in (0, 100_000)])
    shutil.rmtree(tree)
    for name in ("backup", "second backup"):
        print(f"{name}: {measure_duration_s(lambda: finish_command(start_command(host, 'backup', backup))):.0f} s")
    environment.close()
    for lost_host in cluster.hosts:
        shutil.rmtree(lost_host.data_directory)
    host = start_fleet(environment, options).hosts[0]
    print(f"restore: {measure_duration_s(lambda: finish_command(start_command(host, 'restore', backup))):.0f} s")
    assert count_kept_films(host) == film_count + 1
    replies = [host.send_request("GET", "/v1/me", None, headers={"Authorization": f"Bearer {t}"}) for t in tokens]
    assert [reply.status_code for reply in replies] == [401, 200]
    shutil.rmtree(backup)
    finish_command(start_command(host, "backup", backup))
    assert hash_files([path for path in backup.glob("films/**/*") if path.is_file()]) == expected_hashes
    film_id = host.call_api("GET", "/v1/films?query=Large")["films"][0]["film_id"]
    host.open_viewing(film_id, 7000).fetch_segment(3500)
    print(f"the new fleet has {len(expected_hashes)} byte-identical files, plays, and refuses the revoked member")


def main() -> None:
    measurements = {"rate": measure_rate, "tree": measure_tree}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--directory", type=Path, help="on the disk to measure; it needs four times --size-gb")
    parser.add_argument("--size-gb", type=float, default=20)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--viewer-count", type=int, default=3, help="for each of 720p and source")
    parser.add_argument("--idle-s", type=float, default=45, help="the duration without an upload before each")
    parser.add_argument("--link-mbit-s", type=float, help="what each host and the command may send")
    parser.add_argument("--transfer-bytes-per-s", type=int, help="edge.transfer_bytes_per_second")
    options = parser.parse_args()
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run it under `unshare --net`"
    subprocess.run("ip link set lo up".split(), check=True)
    if options.link_mbit_s:
        limit_links(options.link_mbit_s)
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        with closing(Environment(Path(directory))) as environment:
            measurements[options.measurement](environment, options)


if __name__ == "__main__":
    main()

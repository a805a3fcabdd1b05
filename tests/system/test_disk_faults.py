"""No disk fault or repair deletes a good copy, and a reported copy exists."""

import os
import random
import shutil
import signal
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urljoin

import pytest

from harness import make_sample_film, make_synthetic_film, send_request, wait_until
from harness.commands import get_output, run_on_host, run_playhead
from harness.disk_faults import flip_bit, get_source, inject_fault, list_chunk_files, wait_for_state
from harness.libtorrent_peer import edit_torrent
from harness.releases import seed_release

CONFIG = {"encoder.simulated_cost": "skip", "cluster.lease_s": 3, "source.check_interval_s": 2}
FILM_SIZE = 1_500_000
CHUNK_COUNT = 2
HANG = "delay_enter=1000s"


def keep_films(environment, host, count):
    """Return kept films by their ids. Their swarms have ended."""
    films = {}
    for seed in range(count):
        path = environment.directory / f"{seed}.mkv"
        film = make_synthetic_film(path, duration_s=20, size_bytes=FILM_SIZE, seed=seed)
        swarm = environment.start_swarm(path, peers=4, throughput_ratio=400)
        film_id = host.add_film(swarm.torrent_path)
        wait_for_state(host, film_id, "kept")
        swarm.kill()
        films[film_id] = film
    return films


def list_problem_kinds(host):
    return {problem["kind"] for problem in host.call_api("GET", "/v1/health")["problems"]}


def assert_films_play(host, films, index=3):
    for film_id, film in films.items():
        viewing = host.open_viewing(film_id, 2 * index + 1)
        assert viewing.fetch_segment(index) == film.compute_reference("360p", index)
        viewing.close()


def count_intact_copies(hosts, film_id, film):
    """Return the number of copies of the chunk that has the fewest."""
    content, counts = film.path.read_bytes(), [0] * CHUNK_COUNT
    for path in list_chunk_files(hosts, film_id):
        with suppress(FileNotFoundError):
            counts[int(path.stem)] += path.read_bytes().endswith(content[int(path.stem) << 20 :][: 1 << 20])
    return min(counts)


def start_without_readiness(host):
    """Start a host that cannot become ready, because it awaits the revocations of etcd or of a former host."""
    start_count = len(host.list_events("listening"))
    host.spawn()
    wait_until(lambda: len(host.list_events("listening")) > start_count, "the host to listen")


def change_address(host):
    """Make the host advertise another spelling of its address, at which the old one reaches it too."""
    first_octet, rest = host.config.get("advertise", host.address).split(".", 1)
    host.config |= {"advertise": f"0{'177' if first_octet == '127' else first_octet}.{rest}", "public_url": host.url}


@pytest.mark.parametrize(
    "calls, fault", [("pread64", "retval=4096"), ("openat", "error=ENOENT"), ("%%stat,openat", "error=EUCLEAN")]
)
def test_transient_read_fault_costs_the_only_copy_nothing(environment, calls, fault):
    host = environment.start_host(CONFIG)
    films = keep_films(environment, host, 1)
    with inject_fault(host, calls, fault, list_chunk_files([host])):
        wait_for_state(host, *films, "incomplete")

    assert len(list_chunk_files([host])) == CHUNK_COUNT
    wait_for_state(host, *films, "kept")
    assert_films_play(host, films)


def test_magnet_link_replaces_no_unreadable_torrent(environment):
    host = environment.start_host(CONFIG)
    films = keep_films(environment, host, 1)
    (path,) = host.data_directory.glob("torrents/*")
    with inject_fault(host, "pread64", "error=EIO", [path]):
        result = run_on_host(host, "add", f"magnet:?xt=urn:btih:{next(iter(films))}")

    assert result.returncode == 3 and path.name in result.stderr
    host.restart()
    assert_films_play(host, films)


def test_magnet_link_at_another_host_deletes_no_unreadable_torrent(environment):
    holder, other = environment.start_cluster(2, CONFIG).hosts
    film = make_synthetic_film(environment.directory / "film.mkv", duration_s=20, size_bytes=FILM_SIZE)
    swarm = environment.start_swarm(film.path, peers=4, throughput_ratio=400)
    film_id = holder.add_film(swarm.torrent_path)
    wait_for_state(holder, film_id, "kept")
    swarm.kill()
    # A passkey takes the torrent out of etcd.
    (public_path,) = holder.data_directory.glob("torrents/*")
    holder.post_torrent(edit_torrent(swarm.torrent_path, "passkey", {"announce": f"{holder.url}/announce?passkey=1"}))
    wait_until(lambda: not public_path.exists(), "the removal of the superseded torrent")
    (path,) = holder.data_directory.glob("torrents/*")
    with inject_fault(holder, "pread64", "error=EIO", [path]):
        other.stop()
        shutil.rmtree(other.data_directory / "torrents")
        other.start()
        get_output(run_on_host(other, "add", f"magnet:?xt=urn:btih:{film_id}"))
        add_time = time.time()

        def has_holder_checked():
            # If the other host restores the torrent, the holder logs only its failed reads of the file.
            has_read = any(event["time"] > add_time for event in holder.list_events("store_operation_failed"))
            has_checked = has_read or any(map(holder.list_events, ("film_check_failed", "torrent_restored")))
            return has_checked and time.time() > add_time + 3

        wait_until(lambda: not path.exists() or has_holder_checked(), "the holder's check")
        assert path.exists()

    for host in (holder, other):
        host.restart()
    wait_for_state(other, film_id, "kept")
    assert_films_play(other, {film_id: film})


def test_single_host_does_not_call_an_unreadable_catalogue_damaged(environment):
    host = environment.start_host(CONFIG)
    get_output(run_on_host(host, "add", f"magnet:?xt=urn:btih:{1:040x}"))
    host.stop()
    (path,) = host.data_directory.glob("catalogue/films-*")
    path.unlink()
    path.symlink_to(path)

    host.spawn()

    wait_until(lambda: not host.is_running(), "the host to refuse to start")
    log = host.log_path.read_text()
    assert path.name in log and "delete it" not in log


def test_host_whose_writes_hang_stops_on_sigterm(environment):
    (host,) = environment.start_cluster(1, CONFIG).hosts
    with inject_fault(host, "fsync", HANG):
        get_output(run_on_host(host, "add", f"magnet:?xt=urn:btih:{1:040x}"))
        os.kill(host.pid, signal.SIGTERM)
        # The tracer holds the dead threads, so the process remains as a zombie.
        wait_until(lambda: "zombie" in Path(f"/proc/{host.pid}/status").read_text(), "the host to exit")

    assert host.stop() == 1 and host.list_events("drain_finished")
    host.start()
    assert host.call_api("GET", "/v1/films")["total_count"] == 1


def test_damaged_torrent_fails_verify_and_is_copied_again(environment):
    cluster = environment.start_cluster(2, CONFIG)
    keep_films(environment, cluster.hosts[0], 1)
    for host in cluster.hosts:
        host.pause()
        contents = {path: path.read_bytes() for path in host.data_directory.glob("torrents/*")}
        for path in contents:
            flip_bit(path, -1)
        verification = run_playhead("verify", "--data-dir", host.data_directory)
        host.resume()

        wait_until(lambda: all(path.read_bytes() == content for path, content in contents.items()), "the repair")
        assert verification.returncode == 1 and all(str(path) in verification.stdout for path in contents)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_hosts_that_start_first_delete_no_third_copy(environment, signal_number):
    cluster = environment.start_cluster(10, CONFIG | {"encoder.prestart_workers": False})
    (film_id,) = keep_films(environment, cluster.hosts[0], 1)
    hosts = sorted(cluster.hosts, key=lambda host: len(list_chunk_files([host])))
    for host in hosts:
        host.stop(signal_number)
    for host in hosts[3:]:
        host.start()
    cluster.wait_until_converged()
    # The repair of this chunk shows that the film has been checked in the smaller fleet.
    for host in hosts[7:]:
        for path in list_chunk_files([host])[:1]:
            path.unlink()
            wait_until(lambda: path.exists() or not list_chunk_files([host]), "the check of the film")
        wait_for_state(host, film_id, "kept")

    assert len(list_chunk_files(hosts)) == 3 * CHUNK_COUNT


@pytest.mark.parametrize("fault", [HANG, "error=EROFS"])
def test_films_leave_a_disk_whose_writes_fail_and_it_counts_again_afterwards(environment, fault):
    cluster = environment.start_cluster(3, CONFIG)
    films = keep_films(environment, cluster.hosts[0], 1)
    owner = next(host for host in cluster.hosts if host.list_events("source_replicated"))
    others = [host for host in cluster.hosts if host is not owner]
    with inject_fault(owner, "fsync", fault):
        wait_until(lambda: "disk_failing" in list_problem_kinds(others[0]), "health to report the disk")
        assert_films_play(others[0], films)
        wait_until(lambda: len(list_chunk_files(others)) == 2 * CHUNK_COUNT, "two copies on working disks")

    wait_until(lambda: len(list_chunk_files(others)) == CHUNK_COUNT, "the surplus copy to go")
    assert "disk_failing" not in list_problem_kinds(others[0])


def test_host_with_an_unreadable_directory_is_reported_and_loses_its_films(environment):
    cluster = environment.start_cluster(2, CONFIG)
    films = keep_films(environment, cluster.hosts[0], 1)
    other, owner = sorted(cluster.hosts, key=lambda host: len(host.list_events("source_replicated")))
    owner.stop()
    directory = owner.data_directory / "segments"
    shutil.rmtree(directory)
    directory.symlink_to(directory)
    owner.start()

    wait_until(lambda: "disk_failing" in list_problem_kinds(other), "health to report the disk")
    assert_films_play(other, films)
    verification = run_playhead("verify", "--data-dir", owner.data_directory)
    assert verification.returncode == 1 and f"unreadable: {directory}" in verification.stdout
    directory.unlink()
    owner.wait_for_event("host_recovered")


def test_segments_get_two_replicas_beside_a_full_disk(environment):
    full, *others = environment.start_cluster(3, CONFIG).hosts
    (film_id,) = keep_films(environment, others[0], 1)

    def list_names(host):
        return {path.relative_to(host.data_directory) for path in host.data_directory.glob("segments/**/[0-9]*.seg")}

    with inject_fault(full, "fsync", "error=ENOSPC"):
        renditions = (f"--rendition={name}" for name in ("360p", "480p", "720p", "1080p", "source"))
        get_output(run_on_host(others[0], "prepare", film_id, *renditions))
        wait_until(lambda: list_names(others[0]) == list_names(others[1]), "two replicas of each segment")
        assert len(list_names(others[0])) >= 50


class FaultyFleet:
    """Four hosts whose libraries have room for twelve copies and hold ten. Each fault returns once it has ended."""

    def __init__(self, environment, seed):
        self.random = random.Random(seed)
        self.cluster = environment.start_cluster(
            4, CONFIG | {"store.quota_bytes": 50_000_000, "store.library_fraction": 0.1}
        )
        self.hosts = self.cluster.hosts
        self.films = keep_films(environment, self.hosts[0], 5)

    def pick_holder(self):
        return self.random.choice([host for host in self.hosts if list_chunk_files([host])])

    def fail_reads(self, fault):
        """The fault passes, so it may strike every copy of a film at once."""
        film_id = self.random.choice(list(self.films))
        first, second, *_ = (host for host in self.hosts if list_chunk_files([host], film_id))
        paths = list_chunk_files(self.hosts, film_id)
        with inject_fault(first, "pread64", fault, paths), inject_fault(second, "pread64", fault, paths):
            wait_for_state(first, film_id, "incomplete")

    def hang_writes(self):
        host = self.pick_holder()
        with inject_fault(host, "fsync", HANG):
            wait_until(lambda: "disk_failing" in list_problem_kinds(host), "health to report the disk")

    def truncate_chunks(self):
        host = self.pick_holder()
        host.kill()
        for path in self.random.sample(list_chunk_files([host]), 2):
            path.write_bytes(path.read_bytes()[: self.random.choice([0, 24, 4096])])
        host.start()

    def replace_disk(self):
        host = self.pick_holder()
        host.kill()
        shutil.rmtree(host.data_directory)
        host.start()

    def change_addresses(self):
        hosts = self.random.sample(self.hosts, 3)
        for host in hosts:
            host.kill()
            change_address(host)
            host.spawn()
        for host in hosts:
            host.wait_until_ready()

    def stagger_start(self):
        for host in self.hosts:
            host.kill()
        for host in self.random.sample(self.hosts, len(self.hosts)):
            host.start()
            self.cluster.wait_until_converged()

    def wait_until_repaired(self):
        self.cluster.wait_until_converged()

        def is_repaired(film_id, film):
            source = get_source(self.hosts[0], film_id)
            counts = (source.get("copy_count"), count_intact_copies(self.hosts, film_id, film))
            return source.get("state") == "kept" and counts == (2, 2)

        wait_until(lambda: all(is_repaired(*entry) for entry in self.films.items()), "two copies of each film")


@pytest.mark.parametrize("seed", [1, 2])
def test_nearly_full_fleet_keeps_every_film_through_random_disk_faults(environment, seed):
    fleet = FaultyFleet(environment, seed)
    read_faults = ["retval=4096", *(f"error={name}" for name in fleet.random.sample(["EIO", "EACCES", "EBADMSG"], 2))]
    faults = [fleet.hang_writes, fleet.truncate_chunks, fleet.replace_disk, fleet.change_addresses, fleet.stagger_start]
    faults += [lambda fault=fault: fleet.fail_reads(fault) for fault in read_faults]
    for fault in fleet.random.sample(faults, len(faults)):
        fault()
        fleet.wait_until_repaired()

    assert_films_play(fleet.hosts[0], fleet.films)


def test_status_shows_a_degraded_film_as_soon_as_a_holder_has_retired(environment):
    cluster = environment.start_cluster(4, CONFIG | {"cluster.repair_bytes_per_second": 300_000})
    films = keep_films(environment, cluster.hosts[0], 1)
    holders = [host for host in cluster.hosts if list_chunk_files([host])]
    holders.sort(key=lambda host: not host.list_events("source_replicated"))
    survivors = [host for host in cluster.hosts if host not in holders]
    for holder in holders:
        holder.stop()
        wait_until(lambda: "film_degraded" not in list_problem_kinds(survivors[0]), "no degraded film")

    assert [count_intact_copies(survivors, *entry) for entry in films.items()] == [2]


def test_status_counts_each_film_that_no_owner_has_checked(environment):
    (host,) = environment.start_cluster(1, CONFIG).hosts
    keep_films(environment, host, 3)
    host.stop()
    # A check begins by opening the torrent, which blocks on a FIFO.
    for path in host.data_directory.glob("torrents/*"):
        path.unlink()
        os.mkfifo(path)
    host.start()

    health = host.call_api("GET", "/v1/health")

    assert health["counts"]["film_degraded"] == 3 - health["counts"]["kept_films"] > 1
    assert "more of" not in run_on_host(host, "status").stderr


@pytest.mark.parametrize("is_hosts_file_damaged", [False, True])
def test_host_that_starts_without_etcd_calls_no_single_copy_kept(environment, is_hosts_file_damaged):
    cluster = environment.start_cluster(2, CONFIG)
    survivor, lost = cluster.hosts
    (film_id,) = keep_films(environment, survivor, 1)
    lost.kill()
    wait_until(lambda: "host_lost" in list_problem_kinds(survivor), "the loss of the host")
    survivor.restart()
    wait_until(lambda: "host_lost" in list_problem_kinds(survivor), "the roster")
    survivor.stop()
    cluster.etcd.stop()
    if is_hosts_file_damaged:
        flip_bit(survivor.data_directory / "hosts", -1)

    start_without_readiness(survivor)

    assert wait_for_state(survivor, film_id, "kept", "degraded")["state"] == "degraded"
    cluster.etcd.start()
    wait_until(lambda: "host_lost" in list_problem_kinds(survivor), "the roster")
    assert get_source(survivor, film_id)["state"] == "degraded"
    run_on_host(survivor, "status", "--forget", lost.address)
    wait_for_state(survivor, film_id, "kept")
    survivor.stop()
    cluster.etcd.stop()
    start_without_readiness(survivor)
    wait_for_state(survivor, film_id, "kept")


def test_host_without_etcd_or_its_hosts_file_learns_the_fleet_size_from_a_peer(environment):
    cluster = environment.start_cluster(2, CONFIG)
    films = keep_films(environment, cluster.hosts[0], 3)
    cluster.etcd.stop()
    cluster.hosts[0].kill()
    (cluster.hosts[0].data_directory / "hosts").unlink()

    cluster.hosts[0].start()

    for film_id in films:
        assert wait_for_state(cluster.hosts[0], film_id, "kept")["copy_count"] == 2


def test_torrent_that_is_lost_on_a_running_host_makes_its_film_incomplete_until_it_is_back(environment):
    host = environment.start_host(CONFIG)
    (film_id,) = keep_films(environment, host, 1)
    (path,) = (host.data_directory / "torrents").iterdir()
    (copy_path,) = wait_until(
        lambda: list(host.data_directory.glob("source-replicas/*/*/torrent")), "the copy's torrent"
    )
    content = path.read_bytes()

    flip_bit(path, -1)
    wait_until(lambda: path.read_bytes() == content, "the torrent to be restored from the copy")
    host.pause()
    flip_bit(copy_path, -1)
    flip_bit(path, -1)
    host.resume()
    assert "torrent" in wait_for_state(host, film_id, "incomplete")["reason"]
    flip_bit(path, -1)
    wait_for_state(host, film_id, "kept")


@pytest.mark.parametrize("damage_file", [lambda path: flip_bit(path, -1), Path.unlink], ids=["flipped", "deleted"])
def test_scrub_rewrites_the_files_of_the_catalogue_and_the_revocations(environment, damage_file):
    host = environment.start_host(CONFIG)
    films = keep_films(environment, host, 1)
    host.call_api("POST", "/v1/revocations", json={"member": "ada"})
    host.restart()
    contents = {path: path.read_bytes() for path in host.data_directory.glob("catalogue/*-*[0-9]")}
    assert len(contents) == 2

    for path, content in contents.items():
        damage_file(path)
        wait_until(lambda: path.exists() and path.read_bytes() == content, f"the repair of {path.name}")

    host.restart()
    assert_films_play(host, films)
    assert host.call_api("GET", "/v1/revocations")["total_count"] == 1


def test_keep_confirms_no_space_for_a_film_that_is_not_indexed(host):
    film_id = host.call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{1:040x}"})["film_id"]

    result = run_on_host(host, "keep", film_id)

    assert result.returncode == 3 and "is not indexed yet" in result.stderr


def test_status_shows_an_incomplete_film_as_degraded_while_its_chunks_lack_copies(environment):
    cluster = environment.start_cluster(2, CONFIG)
    survivor, lost = cluster.hosts
    (film_id,) = keep_films(environment, survivor, 1)
    for host in cluster.hosts:
        host.stop()
    for host in cluster.hosts:
        shutil.rmtree(host.data_directory / "source", ignore_errors=True)
        max(list_chunk_files([host])).unlink()
        host.start()

    def wait_for_problems(expected_kinds):
        wait_until(
            lambda: list_problem_kinds(survivor) - {"host_lost"} == expected_kinds, f"the problems {expected_kinds}"
        )

    wait_for_problems({"film_incomplete"})
    lost.kill()
    wait_for_problems({"film_incomplete", "film_degraded"})
    successor = environment.start_host(cluster.config)
    wait_for_problems({"film_incomplete"})
    assert len(list_chunk_files([successor], film_id)) == CHUNK_COUNT - 1


def test_film_of_which_only_the_magnet_link_is_left_is_kept_again(environment, tmp_path):
    cluster = environment.start_cluster(2, CONFIG)
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=20, size_bytes=FILM_SIZE)
    # The names make the torrent too large for etcd.
    files = {"film.mkv": film.path.read_bytes()} | {f"{'n' * 100}{index}.txt": b"x" for index in range(700)}
    with seed_release(environment, "release", files) as release:
        film_id = cluster.hosts[0].add_film(release.torrent_path)
        wait_for_state(cluster.hosts[0], film_id, "kept")
        for host in cluster.hosts:
            host.stop()
            shutil.rmtree(host.data_directory)
        for host in cluster.hosts:
            host.start()
        wait_until(lambda: count_intact_copies(cluster.hosts, film_id, film) == 2, "two copies")
        wait_for_state(cluster.hosts[0], film_id, "kept")


def test_lost_poster_of_a_kept_film_is_made_again_without_a_viewer(environment, tmp_path):
    host = environment.start_host({"encoder.backend": "x264"})
    content = make_sample_film(tmp_path / "film.mkv", 8, "320x180").path.read_bytes()
    with seed_release(environment, "release", {"film.mkv": content}) as release:
        film = host.wait_until_indexed(host.post_torrent(release.torrent_path))
        poster = wait_until(lambda: host.send_request("GET", film["poster_url"], "viewer"), "the poster").content
        wait_for_state(host, film["film_id"], "kept")
    host.stop()
    flip_bit(next(host.data_directory.glob("segments/*/*/poster/-1.seg")), -1)
    host.start()

    assert wait_until(lambda: host.send_request("GET", film["poster_url"], "viewer"), "the poster").content == poster


def test_end_of_a_preparation_is_logged_only_once_it_is_stored(environment):
    host = environment.start_host(CONFIG)
    (film_id,) = keep_films(environment, host, 1)
    with inject_fault(host, "fsync", "delay_enter=2s", [host.data_directory / "catalogue"]):
        get_output(run_on_host(host, "prepare", film_id, "--rendition", "360p", "--detach"))
        host.wait_for_event("film_prepared")
        assert "preparation" not in host.call_api("GET", f"/v1/films/{film_id}")


def test_hung_read_costs_only_its_own_film(environment):
    host = environment.start_host(CONFIG)
    films = keep_films(environment, host, 2)
    hung_id, other_id = films
    with inject_fault(host, "pread64", HANG, list_chunk_files([host], hung_id)[:1]):
        wait_until(lambda: "disk_failing" in list_problem_kinds(host), "health to report the disk")
        assert_films_play(host, {other_id: films[other_id]})
        wait_for_state(host, hung_id, "incomplete")

    wait_for_state(host, hung_id, "kept")


def test_hung_listing_is_reported(environment):
    host = environment.start_host(CONFIG)
    keep_films(environment, host, 1)
    with inject_fault(host, "getdents64", HANG, [list_chunk_files([host])[0].parent]):
        wait_until(lambda: "disk_failing" in list_problem_kinds(host), "health to report the disk")

    host.wait_for_event("host_recovered")


@pytest.mark.parametrize("pattern", ["torrents/*", "catalogue/films-*", "hosts"])
def test_fleet_host_starts_with_an_unreadable_file(environment, pattern):
    host, other = environment.start_cluster(2, CONFIG).hosts
    films = keep_films(environment, host, 1)
    host.stop()
    path = next(host.data_directory.glob(pattern))
    path.unlink()
    path.symlink_to(path)
    host.start()

    assert_films_play(host, films)


def test_host_whose_writes_hang_opens_the_original_of_a_film_whose_torrent_it_lacks(environment):
    host, other = environment.start_cluster(2, CONFIG | {"source.check_interval_s": 600}).hosts
    (film_id,) = keep_films(environment, host, 1)
    with inject_fault(host, "fsync", HANG):
        next(host.data_directory.glob("torrents/*")).unlink()
        assert "file_url" in host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "original": True})


def test_host_whose_writes_hang_answers_a_revocation(environment):
    host, other = environment.start_cluster(2).hosts
    with inject_fault(host, "fsync", HANG):
        host.call_api("POST", "/v1/revocations", json={"member": "ada"})
        wait_until(lambda: other.call_api("GET", "/v1/revocations")["revocations"], "the other host to have it")


def test_kept_film_moves_to_a_new_profile_without_vobsub_files_that_gave_it_no_track(environment, tmp_path):
    cluster = environment.start_cluster(2, CONFIG)
    host = cluster.hosts[0]
    content = make_synthetic_film(tmp_path / "film.mkv", duration_s=200, size_bytes=FILM_SIZE).path.read_bytes()
    files = {"film.mkv": content, "film.idx": b"# VobSub index file, v7\n", "film.sub": bytes(1000)}
    with seed_release(environment, "release", files) as release:
        film_id = host.add_film(release.torrent_path)
        wait_for_state(host, film_id, "kept")
        release.seeder.kill()
    for member in cluster.hosts:
        member.stop()
    # These are the disks of a release that did not match these files to the film.
    for path in list_chunk_files(cluster.hosts):
        if not path.parent.name.endswith(f"-{len(content)}"):
            path.unlink()
    for member in cluster.hosts:
        shutil.rmtree(member.data_directory / "source", ignore_errors=True)
        member.config["encoder.simulated_byte_divisor"] = 2
        member.start()
    cluster.wait_until_converged()
    host.open_viewing(film_id, 150)

    wait_until(lambda: cluster.list_events("film_moved") or cluster.list_events("film_not_moved"), "an attempt to move")
    assert not cluster.list_events("film_not_moved")
    wait_for_state(host, film_id, "kept")
    wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}")["state"] == "ready", "the new index")
    assert host.open_viewing(film_id, 150).fetch_segment(75)
    assert len(cluster.list_events("film_moved")) == 1
    assert not cluster.list_events("value_published", key=f"catalogue/{film_id}")


@pytest.mark.parametrize("host_count", [1, 3])
def test_unreadable_poster_gets_a_retryable_error(environment, tmp_path, host_count):
    cluster = environment.start_cluster(host_count, {"encoder.backend": "x264", "cluster.cache_bytes": 0})
    content = make_sample_film(tmp_path / "film.mkv", 8, "320x180").path.read_bytes()

    def find_posters():
        return {host: path for host in cluster.hosts for path in host.data_directory.glob("segments/*/*/poster/-1.seg")}

    with seed_release(environment, "release", {"film.mkv": content}) as release:
        url = f"/v1/films/{cluster.add_film(release.torrent_path)}/poster"
        wait_until(lambda: len(find_posters()) >= min(host_count, 2), "the replicas of the poster")
        holder, path = next(iter(find_posters().items()))
        name = path.relative_to(holder.data_directory)
        with ExitStack() as faults:
            for host in cluster.hosts:
                faults.enter_context(inject_fault(host, "pread64", "error=EIO", [host.data_directory / name]))
            assert {host.send_request("GET", url, "viewer").status_code for host in cluster.hosts * 2} == {503}

        for host in cluster.hosts:
            wait_until(lambda: host.send_request("GET", url, "viewer"), "the poster")


def test_init_segment_of_a_plain_link_gets_no_refusal_in_a_descriptor_shortage(environment):
    host = environment.start_host(CONFIG | {"cluster.cache_bytes": 0})
    (film_id,) = keep_films(environment, host, 1)
    link = get_output(run_on_host(host, "link", film_id, "--rendition", "360p")).strip()

    with inject_fault(host, "openat", "error=EMFILE", host.data_directory.glob("segments/*/*/360p/-1.seg")):
        assert send_request("GET", urljoin(link, "360p/init.mp4"), allow_redirects=False).status_code != 503


def test_plain_link_gets_a_redirect_in_a_descriptor_shortage(environment):
    host = environment.start_host(CONFIG | {"cluster.cache_bytes": 0})
    (film_id,) = keep_films(environment, host, 1)
    expected = host.open_viewing(film_id).fetch_segment(0)
    link = get_output(run_on_host(host, "link", film_id, "--rendition", "360p"))
    url = urljoin(link.strip(), "360p/0.m4s")

    with inject_fault(host, "openat", "error=EMFILE", host.data_directory.glob("segments/*/*/360p/0.seg")):
        assert send_request("GET", url, allow_redirects=False).status_code == 307

    assert send_request("GET", url).content == expected


@pytest.mark.parametrize("is_fleet", [False, True])
def test_running_host_rewrites_the_state_files_of_an_emptied_data_directory(environment, tmp_path, is_fleet):
    hosts = environment.start_cluster(3, CONFIG).hosts if is_fleet else [environment.start_host(CONFIG)]
    host = hosts[0]
    get_output(run_on_host(host, "add", f"magnet:?xt=urn:btih:{1:040x}"))
    host.call_api("POST", "/v1/revocations", json={"member": "ada"})
    patterns = ["catalogue/films-*[0-9]", "catalogue/revocations-*[0-9]"]
    if is_fleet:
        hosts[-1].stop()
        patterns += ["hosts", "catalogue/roster-*[0-9]"]

    # A write that is pending can restore a file after the first deletion.
    for deletion_index in range(3):
        for pattern in patterns:
            wait_until(lambda: list(host.data_directory.glob(pattern)), f"the file {pattern}")
        for name in {pattern.split("/")[0] for pattern in patterns}:
            (host.data_directory / name).rename(tmp_path / f"{name}-{deletion_index}")


@pytest.mark.parametrize("fault", [HANG, "error=EACCES"])
@pytest.mark.parametrize("has_swarm", [True, False])
def test_piece_that_cannot_be_read_is_fetched_again_or_recovered(environment, tmp_path, fault, has_swarm):
    host = environment.start_host(CONFIG | {"source.keep": False})
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=20, size_bytes=FILM_SIZE)
    swarm = environment.start_swarm(film.path, throughput_ratio=400)
    film_id = host.add_film(swarm.torrent_path)
    url = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "original": True})["file_url"]
    assert send_request("GET", url).content == film.path.read_bytes()
    path = host.data_directory / "source" / film_id / "0.piece"
    wait_until(
        lambda: sum(piece.stat().st_size - 24 for piece in path.parent.glob("*.piece")) >= FILM_SIZE, "all pieces"
    )
    if not has_swarm:
        swarm.kill()
    host.restart()

    def read_file():
        response = send_request("GET", url, allow_redirects=False)
        return response.status_code == 200 and response.content

    with inject_fault(host, "pread64", fault, [path]):
        if has_swarm:
            assert wait_until(read_file, "the file") == film.path.read_bytes()
        else:
            wait_until(lambda: not read_file() and host.list_events("source_piece_lost"), "the failed read")
    assert wait_until(read_file, "the file") == film.path.read_bytes()
    assert host.list_events("source_piece_lost", piece=0)


def test_piece_write_that_hangs_times_out_and_is_repeated(environment, tmp_path):
    host = environment.start_host(CONFIG | {"source.keep": False, "source.fetch_without_viewers": False})
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=20, size_bytes=FILM_SIZE)
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=400).torrent_path)
    url = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "original": True})["file_url"]

    with inject_fault(host, "rename,renameat,renameat2", HANG):
        assert send_request("GET", url).content == film.path.read_bytes()
        assert "does not respond" in host.wait_for_event("source_write_failed")["message"]

    pieces = host.data_directory / "source" / film_id
    wait_until(lambda: sum(piece.stat().st_size - 24 for piece in pieces.glob("*.piece")) >= FILM_SIZE, "all pieces")


def test_keep_fails_for_a_lost_film_that_no_longer_fits(environment):
    host = environment.start_host(CONFIG)
    (film_id,) = keep_films(environment, host, 1)
    wait_until(lambda: '"was_kept":true' in get_output(run_on_host(host, "catalogue", "export")), "the record")
    host.stop()
    shutil.rmtree(host.data_directory / "source-replicas")
    (host.data_directory / "reservations").unlink(missing_ok=True)
    host.config["store.quota_bytes"] = FILM_SIZE
    host.start()
    wait_for_state(host, film_id, "incomplete")

    result = run_on_host(host, "keep", film_id)

    assert result.returncode == 1 and "no host has room" in result.stderr

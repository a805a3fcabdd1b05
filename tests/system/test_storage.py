"""Saved segments under damage, a quota and a full disk."""

import shutil
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from harness import Host, get_error_code, make_sample_film, make_synthetic_film, send_request, wait_until
from harness.commands import get_output, run_on_host
from harness.releases import seed_release

RENDITION = "360p"
UNSHARE = ["unshare", "--map-root-user", "--mount"]


def find_segment_files(hosts, index):
    files = [path for host in hosts for path in host.list_segment_files()]
    return [path for path in files if path.parts[-2:] == (RENDITION, f"{index}.seg")]


def flip_last_byte(path):
    content = bytearray(path.read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)


def test_damaged_segment_is_made_again(host, film_id, synthetic_film):
    host.open_viewing(film_id).fetch_segment(0)
    host.stop()
    (path,) = find_segment_files([host], 0)
    intact_content = path.read_bytes()
    flip_last_byte(path)
    host.start()

    assert host.open_viewing(film_id).fetch_segment(0) == synthetic_film.compute_reference(RENDITION, 0)
    assert len(host.list_events("segment_removed", reason="checksum", index=0)) == 1
    assert path.read_bytes() == intact_content


def test_segment_damaged_during_a_viewing_is_made_again(environment, swarm, synthetic_film):
    host = environment.start_host({"cluster.cache_bytes": 0})
    viewing = host.open_viewing(host.add_film(swarm.torrent_path))
    viewing.fetch_segment(3)
    (path,) = find_segment_files([host], 1)
    flip_last_byte(path)

    assert viewing.fetch_segment(1) == synthetic_film.compute_reference(RENDITION, 1)
    assert host.list_events("segment_removed", reason="checksum", index=1)


def test_damaged_copy_is_repaired_from_the_other_replica(environment, swarm, synthetic_film):
    # On a busy machine, an encoder that spends its cost is late, and the other host then encodes the segment too.
    cluster = environment.start_cluster(2, {"cluster.cache_bytes": 0, "encoder.simulated_cost": "skip"})
    viewing = cluster.hosts[0].open_viewing(cluster.add_film(swarm.torrent_path))
    for host in cluster.hosts:
        host.wait_for_event("segment_saved", rendition=RENDITION, index=0)
    (path,) = find_segment_files([cluster.find_host(viewing.base_url)], 0)
    intact_content = path.read_bytes()
    flip_last_byte(path)

    assert viewing.fetch_segment(0) == synthetic_film.compute_reference(RENDITION, 0)
    wait_until(path.exists, "the repaired copy")
    assert path.read_bytes() == intact_content
    assert len(cluster.list_events("segment_encoded", index=0)) == 1


def test_quota_evicts_what_no_playhead_needs(environment, swarm, synthetic_film):
    quota_bytes = 50_000_000
    host = environment.start_host({"store.quota_bytes": quota_bytes, "encoder.simulated_cost": "skip"})
    film_id = host.add_film(swarm.torrent_path)
    paused_viewing = host.open_viewing(film_id)
    paused_viewing.fetch_segment(0)
    viewing = host.open_viewing(film_id, 200, "720p")
    for index in range(100, 200, 5):
        paused_viewing.send_statement(state="paused")
        viewing.seek(2 * index + 1)
        assert viewing.fetch_segment(index + 4) == synthetic_film.compute_reference("720p", index + 4)
    host.kill()

    assert host.list_events("segment_removed", reason="evicted", rendition="720p", index=104)
    assert find_segment_files([host], 0) and find_segment_files([host], -1)
    files = host.list_segment_files() + list((host.data_directory / "source").glob("*/*"))
    assert sum(path.stat().st_size for path in files) <= quota_bytes * 1.01


def skip_without_mounts(environment):
    if subprocess.run([*UNSHARE, "mount", "-t", "tmpfs", "tmpfs", environment.directory]).returncode != 0:
        pytest.skip("mounting a file system requires user namespaces")


def start_host_on_small_file_system(environment, size, config):
    skip_without_mounts(environment)
    host = Host(environment.directory, "host", config)
    host.data_directory.mkdir()
    mount_and_run = f'mount -t tmpfs -o size={size} tmpfs "$0" && exec "$@"'
    host.command = [*UNSHARE, "sh", "-c", mount_and_run, host.data_directory, *host.command]
    return environment.start_process(host)


def fill_file_system(filler_path):
    with pytest.raises(OSError, match="No space left"), filler_path.open("ab", buffering=0) as filler:
        while True:
            filler.write(bytes(2**20))


def test_full_disk_gives_retryable_refusals_and_loses_nothing_in_use(environment, swarm, synthetic_film):
    host = start_host_on_small_file_system(environment, "64m", {"owner.prefetch_whole_film": False})
    film_id = host.add_film(swarm.torrent_path)
    paused_viewing = host.open_viewing(film_id)
    first_segment = paused_viewing.fetch_segment(0)
    viewing = host.open_viewing(film_id)
    filler_path = Path(f"/proc/{host.pid}/root{host.data_directory}/filler")

    def is_refused_on_full_disk():
        # The filler also takes the space that eviction frees.
        fill_file_system(filler_path)
        paused_viewing.send_statement(state="paused")
        viewing.seek(viewing.statement["position_s"] + 20)
        response = viewing.request_segment(viewing.statement["position_s"] // 2)
        assert response.status_code in (200, 503)
        return get_error_code(response) == "disk_full"

    viewing.seek(200)
    wait_until(is_refused_on_full_disk, "a disk_full refusal")
    assert paused_viewing.request_segment(0).content == first_segment

    filler_path.unlink()
    viewing.seek(120)
    assert viewing.fetch_segment(60) == synthetic_film.compute_reference(RENDITION, 60)
    assert not host.list_events("segment_removed", index=0)


def test_source_of_a_kept_film_plays_on_a_full_disk(environment, sample_film):
    config = {"source.keep": None, "owner.prepare_when_idle": False}
    host = start_host_on_small_file_system(environment, "64m", config)
    film_id = host.add_film(environment.start_swarm(sample_film.path, throughput_ratio=100).torrent_path)
    host.wait_until_recorded_as_kept(film_id)
    source_viewing = host.open_viewing(film_id, rendition="source")
    source_viewing.fetch_segment(0)

    def is_sick():
        fill_file_system(Path(f"/proc/{host.pid}/root{host.data_directory}/filler"))
        with closing(host.open_viewing(film_id)) as viewing:
            viewing.request_segment(0)
        return host.list_events("host_sick")

    wait_until(is_sick, "the host to find its disk full")
    source_viewing.send_statement()
    assert source_viewing.request_segment(1).status_code == 200


def test_prefetch_on_a_small_file_system_causes_no_refusal(environment, synthetic_film, tmp_path):
    large_film = make_synthetic_film(tmp_path / "large.mkv", duration_s=1800, size_bytes=90_000_000)
    host = start_host_on_small_file_system(environment, "60m", {"encoder.simulated_cost": "skip"})
    swarms = [environment.start_swarm(film.path, throughput_ratio=400) for film in (large_film, synthetic_film)]
    viewing = host.open_viewing(host.add_film(swarms[0].torrent_path))
    viewing.fetch_segment(0)
    wait_until(lambda: host.call_api("GET", "/v1/hosts")["hosts"][0]["store"]["cache_bytes"] > 45e6, "the prefetch")
    viewing.close()

    viewing = host.open_viewing(host.add_film(swarms[1].torrent_path))
    for index in range(0, 200, 20):
        viewing.seek(2 * index)
        assert viewing.fetch_segment(index) == synthetic_film.compute_reference(RENDITION, index)
    assert host.list_events("source_pieces_evicted") and not host.list_events("job_failed")
    assert host.call_api("GET", "/v1/hosts")["hosts"][0]["store"]["quota_bytes"] < 60 * 2**20 * 0.96


def test_cache_is_evicted_when_the_inodes_run_out(environment, swarm, synthetic_film):
    host = start_host_on_small_file_system(environment, "500m,nr_inodes=300", {"encoder.simulated_cost": "skip"})
    viewing = host.open_viewing(host.add_film(swarm.torrent_path))

    for index in range(0, 200, 2):
        viewing.seek(2 * index)
        assert viewing.fetch_segment(index) == synthetic_film.compute_reference(RENDITION, index)

    assert host.list_events("segment_removed", reason="evicted")


def test_host_starts_on_a_read_only_file_system(environment):
    host = environment.start_host()
    get_output(run_on_host(host, "add", f"magnet:?xt=urn:btih:{1:040x}"))
    host.stop()
    skip_without_mounts(environment)
    mount_and_run = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    host.command = [*UNSHARE, "sh", "-c", mount_and_run, host.data_directory, *host.command]

    host.start()

    assert host.call_api("GET", "/v1/films")["total_count"] == 1


def test_single_host_removes_a_film_from_a_full_file_system(environment):
    host = start_host_on_small_file_system(environment, "16m", {"source.check_interval_s": 2})
    data_directory = Path(f"/proc/{host.pid}/root{host.data_directory}")
    film_ids = [f"{number:040x}" for number in (1, 2)]
    for film_id in film_ids:
        get_output(run_on_host(host, "add", f"magnet:?xt=urn:btih:{film_id}"))

    for film_id in film_ids:
        wait_until((data_directory / "removal-reserve").exists, "the reserve file")
        fill_file_system(data_directory / "filler")
        get_output(run_on_host(host, "remove", film_id))
        (data_directory / "filler").unlink()

    assert host.call_api("GET", "/v1/films")["total_count"] == 0


@pytest.mark.parametrize("command", ["remove", "release"])
def test_single_host_purges_after_a_removal_has_freed_nothing(environment, command):
    host = start_host_on_small_file_system(environment, "16m", {})
    data_directory = Path(f"/proc/{host.pid}/root{host.data_directory}")
    removed, purged = (f"{number:040x}" for number in (1, 2))
    for film_id in (removed, purged):
        get_output(run_on_host(host, "add", f"magnet:?xt=urn:btih:{film_id}"))
    wait_until((data_directory / "removal-reserve").exists, "the reserve file")
    fill_file_system(data_directory / "filler")
    get_output(run_on_host(host, "remove", removed))
    fill_file_system(data_directory / "second-filler")

    assert run_on_host(host, command, "--purge", purged).returncode == 0


def test_kept_film_plays_after_the_quota_has_left_no_room_for_its_index(environment, swarm, synthetic_film):
    host = environment.start_host()
    film_id = host.add_film(swarm.torrent_path)
    host.wait_until_recorded_as_kept(film_id)
    host.stop()
    shutil.rmtree(host.data_directory / "segments")
    host.config["store.quota_bytes"] = synthetic_film.path.stat().st_size // 2
    host.start()

    link = get_output(run_on_host(host, "link", film_id, "--original")).strip()

    assert send_request("GET", link).content == synthetic_film.path.read_bytes()


@pytest.mark.parametrize("state", ["paused", "playing"])
def test_lost_audio_is_made_again_throughout_the_hold_window(environment, tmp_path, state):
    host = environment.start_host({"encoder.backend": "x264"})
    content = make_sample_film(tmp_path / "film.mkv", 144, "128x72").path.read_bytes()
    with seed_release(environment, "release", {"film.mkv": content}) as release:
        film_id = host.add_film(release.torrent_path)
        get_output(run_on_host(host, "prepare", film_id, "--rendition", "source", "--detach"))
        wait_until(lambda: host.list_events("film_prepared"), "the preparation", 180)
        # The owner lists saved segments in blocks of 64.
        for playhead_index, lost_index in [(10, 9), (64, 63), (10, 60), (20, 70)]:
            expected = host.open_viewing(film_id, 0, "source").fetch_segment(lost_index, "audio-0")
            host.kill()
            next(host.data_directory.glob(f"segments/*/*/audio-0/{lost_index}.seg")).unlink()
            host.start()
            viewing = host.open_viewing(film_id, 2 * playhead_index + 0.5, "source")
            viewing.fetch_segment(playhead_index)
            # At this rate, the playhead stays within its segment for 24 s.
            viewing.send_statement(state=state, rate=1 / 16)

            assert viewing.fetch_segment(lost_index, "audio-0", 20) == expected

"""A film's id serves only the files that the catalogue names, and no catalogue operation destroys a kept film."""

import base64
import itertools
import json
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from harness import make_sample_film, make_synthetic_film, run_command, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import get_source, wait_for_state
from harness.films import Film
from harness.http import send_request
from harness.previous_release import rename_profile
from harness.releases import seed_release

EPISODE_DURATIONS_S = {"Show.S01E01.mkv": 10, "Show.S01E02.mkv": 12, "Show.S01E03.mkv": 14}
LARGE_EPISODE_COUNT = 60
UNUSED_TRACKER = "http://127.0.0.1:1/added"


@pytest.fixture(scope="module")
def videos(tmp_path_factory):
    """By duration in seconds. A longer one is larger."""
    path = tmp_path_factory.mktemp("videos") / "video.mkv"
    return {
        length: make_synthetic_film(path, duration_s=length, size_bytes=60_000 * length).path.read_bytes()
        for length in (8, *EPISODE_DURATIONS_S.values())
    }


@pytest.fixture
def seed_files(environment):
    with ExitStack() as stack:
        yield lambda name, files: stack.enter_context(seed_release(environment, name, files))


@pytest.fixture
def pack(seed_files, videos):
    return seed_files("Show", {name: videos[duration_s] for name, duration_s in EPISODE_DURATIONS_S.items()})


@pytest.fixture
def dubbed(seed_files, videos, tmp_path):
    """A film with an audio file, and with a larger extra, which is the torrent's default file."""
    run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "sine=d=8:r=48000", tmp_path / "audio.ac3")
    audio = (tmp_path / "audio.ac3").read_bytes()
    return seed_files("Film", {"Film.mkv": videos[8], "Film.fre.ac3": audio, "Extras/Making.Of.mkv": videos[10]})


def run_checked(host, *arguments):
    return get_output(run_on_host(host, *arguments))


def add_magnet(host, magnet):
    return host.call_api("POST", "/v1/films", json={"magnet": magnet})["film_id"]


def select_first_episodes(pack):
    """Return a magnet link whose main film is episode 2. That of the whole pack is episode 3."""
    return f"{pack.magnet}&so={pack.file_indexes['Show.S01E01.mkv']},{pack.file_indexes['Show.S01E02.mkv']}"


def wait_until_kept(host, film_id):
    def is_kept():
        return (host.send_request("GET", f"/v1/films/{film_id}").json().get("source") or {}).get("state") == "kept"

    wait_until(is_kept, f"film {film_id} to be kept", 60)
    return film_id


def open_original(host, film_id):
    return host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "original": True})["file_url"]


def assert_plays(host, film_id, path, index=1):
    viewing = host.open_viewing(film_id, position_s=2 * index)
    assert viewing.fetch_segment(index) == Film(path, "simulated").compute_reference("360p", index)
    viewing.close()
    file_url = open_original(host, film_id)
    assert wait_until(lambda: send_request("GET", file_url), "the original file").content == path.read_bytes()


def export_catalogue(host, path):
    path.write_text(run_checked(host, "catalogue", "export"))
    return {entry["film"]: entry for entry in map(json.loads, path.read_text().splitlines())}


def run_etcdctl(etcd, *arguments):
    return run_command("etcdctl", "--endpoints", etcd.url, *arguments)


def replace_etcd_data(cluster, snapshot_path=None):
    """Restart the fleet with an empty etcd, or with the snapshot restored as documented."""
    hosts, etcd = cluster.list_running_hosts(), cluster.etcd
    for process in [*hosts, etcd]:
        process.stop()
    shutil.rmtree(etcd.data_directory)
    if snapshot_path:
        run_etcdctl(etcd, "snapshot", "restore", snapshot_path, "--data-dir", etcd.data_directory)
    etcd.start()
    run_etcdctl(etcd, "del", "/playhead/v1/epoch")
    for host in hosts:
        host.start()


def rewrite_as_earlier_release(etcd, film_id, **changes):
    """Replace the film's entry by one with only the members that release 0.3.0 has."""
    entry = json.loads(run_etcdctl(etcd, "get", "--print-value-only", f"/playhead/v1/catalogue/{film_id}"))
    record, digest = None, ""
    for addition in entry["additions"].values():
        if any(status == 0 for status, _ in addition["requests"].values()):
            members = max(index["members"] for index in addition["indexes"].values())[1]
            for _, (_, group) in sorted(addition["groups"].items()):
                members |= group
            names = "title state profile info failure is_file_undecided preparation was_kept".split()
            record = {"id": film_id} | {name: members[name] for name in names if name in members} | changes
            (digest,) = (name for name, (_, is_current) in addition["torrents"].items() if is_current)
    value = {"record": record, "torrent_digest": digest, "is_local": False}
    run_etcdctl(etcd, "put", f"/playhead/v1/films/{film_id}", json.dumps(value))
    run_etcdctl(etcd, "del", f"/playhead/v1/catalogue/{film_id}")


def remove_entries_from_disk(host):
    """Remove the catalogue's files, and the manifests, which an earlier release does not have."""
    shutil.rmtree(host.data_directory / "catalogue")
    for name in ("manifest", "torrent"):
        for path in host.data_directory.glob(f"source-replicas/*/*/{name}"):
            path.unlink()


def test_id_that_is_added_again_serves_its_new_file_and_ends_old_links(host, pack):
    film_id = wait_until_kept(host, add_magnet(host, select_first_episodes(pack)))
    assert_plays(host, film_id, pack.directory / "Show.S01E02.mkv")
    old_viewing = host.open_viewing(film_id)
    run_checked(host, "remove", film_id, "--all-episodes")

    assert host.add_film(pack.torrent_path) == film_id

    assert_plays(host, film_id, pack.directory / "Show.S01E03.mkv")
    assert old_viewing.request_segment(1).status_code == 404


def test_host_that_missed_the_removal_drops_the_old_segments_and_chunks(environment, pack):
    first, second = environment.start_cluster(2).hosts
    film_id = wait_until_kept(first, add_magnet(first, select_first_episodes(pack)))
    assert_plays(first, film_id, pack.directory / "Show.S01E02.mkv")
    wait_until(lambda: list(second.data_directory.glob(f"segments/{film_id}/*/360p/1.seg")), "the second replica")
    second.stop()
    old_files = list(second.data_directory.glob(f"s*/{film_id}/*/*/*.seg"))
    second.config["store.trash_retention_s"] = 1
    run_checked(first, "remove", film_id, "--all-episodes")
    first.restart()
    first.add_film(pack.torrent_path)

    second.start()

    assert_plays(second, film_id, pack.directory / "Show.S01E03.mkv")
    wait_until(lambda: not any(path.exists() for path in old_files), "the removed film's files to be deleted")


def test_joining_host_with_other_files_under_the_same_id_spreads_nothing(environment, host, pack):
    film_id = wait_until_kept(host, host.add_film(pack.torrent_path))
    assert_plays(host, film_id, pack.directory / "Show.S01E03.mkv")
    cluster = environment.start_cluster(1)
    wait_until_kept(cluster.hosts[0], add_magnet(cluster.hosts[0], select_first_episodes(pack)))

    host.config |= cluster.config
    host.restart()

    assert_plays(host, film_id, pack.directory / "Show.S01E02.mkv")


def test_joining_host_keeps_its_copy_of_the_same_files_under_another_tag(environment, host, pack):
    film_id = wait_until_kept(host, host.add_film(pack.torrent_path))
    cluster = environment.start_cluster(1, {"source.keep": False})
    member = cluster.hosts[0]
    member.add_film(pack.torrent_path)
    run_checked(member, "remove", film_id, "--all-episodes")
    member.add_film(pack.torrent_path)
    chunks = {
        path: path.stat().st_mtime_ns for path in host.data_directory.glob(f"source-replicas/{film_id}/*/*/*.seg")
    }

    host.config |= {"cluster.etcd": cluster.config["cluster.etcd"]}
    host.restart()

    assert_plays(host, film_id, pack.directory / "Show.S01E03.mkv")
    assert chunks and chunks == {path: path.stat().st_mtime_ns for path in chunks}


def test_entry_of_a_film_that_is_added_again_is_on_disk_before_its_chunks(environment, pack):
    cluster = environment.start_cluster(1)
    host = cluster.hosts[0]
    film_id = wait_until_kept(host, add_magnet(host, select_first_episodes(pack)))
    # The shards of these films are saved at one a second.
    for number in range(150):
        add_magnet(host, f"magnet:?xt=urn:btih:{number + 1:040x}")
    run_checked(host, "remove", film_id, "--all-episodes")
    wait_until_kept(host, host.add_film(pack.torrent_path))

    host.kill()
    cluster.etcd.stop()
    host.start()

    assert_plays(host, film_id, pack.directory / "Show.S01E03.mkv")


def test_prepared_segments_of_a_tagged_film_are_evicted_last(environment, dubbed, tmp_path):
    host = environment.start_host({"encoder.simulated_cost": "skip", "store.quota_bytes": 12_000_000})
    film_id = host.add_film(dubbed.torrent_path)
    run_checked(host, "prepare", film_id, "--rendition", "360p")
    prepared_paths = list(host.data_directory.glob(f"segments/{film_id}/*+*/360p/[0-9]*.seg"))
    other_film = make_synthetic_film(tmp_path / "Other.mkv", duration_s=160, size_bytes=1_000_000)
    other_id = host.add_film(environment.start_swarm(other_film.path, throughput_ratio=500).torrent_path)
    for index in range(80):
        viewing = host.open_viewing(other_id, position_s=2 * index)
        viewing.fetch_segment(index)
        viewing.close()

    assert len(list(host.data_directory.glob(f"segments/{other_id}/*/360p/[0-9]*.seg"))) < 80
    assert len(prepared_paths) == 4 and all(path.exists() for path in prepared_paths)


def test_adding_a_damaged_torrent_again_keeps_its_files(host, dubbed):
    film_id = wait_until_kept(host, add_magnet(host, dubbed.magnet))
    dubbed.seeder.kill()
    for path in (host.data_directory / "torrents").iterdir():
        path.write_bytes(path.read_bytes()[:-1])

    host.post_torrent(dubbed.torrent_path)
    host.restart()

    assert_plays(host, film_id, dubbed.directory / "Film.mkv")


@pytest.mark.parametrize("repair", ["add", "restore"])
def test_repair_of_an_empty_etcd_keeps_the_files_of_a_film(environment, dubbed, tmp_path, repair):
    cluster = environment.start_cluster(1)
    (host,) = cluster.hosts
    dubbed.seeder.pause()
    film_id = host.post_torrent(dubbed.torrent_path)
    export_catalogue(host, tmp_path / "export")
    dubbed.seeder.resume()
    wait_until_kept(host, film_id)
    dubbed.seeder.kill()
    replace_etcd_data(cluster)

    run_checked(
        host, *(["add", dubbed.torrent_path] if repair == "add" else ["catalogue", "restore", tmp_path / "export"])
    )
    host.restart()

    assert_plays(host, film_id, dubbed.directory / "Film.mkv")


def test_etcd_snapshot_undoes_neither_an_addition_nor_indexing(environment, pack, dubbed, tmp_path):
    cluster = environment.start_cluster(1)
    (host,) = cluster.hosts
    run_checked(host, "remove", host.add_film(pack.torrent_path), "--all-episodes")
    dubbed.seeder.pause()
    film_id = add_magnet(host, dubbed.magnet)
    run_etcdctl(cluster.etcd, "snapshot", "save", tmp_path / "snapshot")
    dubbed.seeder.resume()
    episode_id = wait_until_kept(host, host.add_film(pack.torrent_path))
    wait_until_kept(host, film_id)
    pack.seeder.kill()
    dubbed.seeder.kill()

    replace_etcd_data(cluster, tmp_path / "snapshot")

    assert_plays(host, episode_id, pack.directory / "Show.S01E03.mkv")
    assert_plays(host, film_id, dubbed.directory / "Film.mkv")
    key = f"/playhead/v1/catalogue/{episode_id}"
    wait_until(lambda: b'"state":"ready"' in run_etcdctl(cluster.etcd, "get", key), "the entry to be written back")


def test_joining_host_resolves_the_magnet_link_of_the_fleet(environment, host, dubbed):
    film_id = wait_until_kept(host, add_magnet(host, dubbed.magnet))
    dubbed.seeder.kill()
    cluster = environment.start_cluster(1)
    run_checked(cluster.hosts[0], "rename", add_magnet(cluster.hosts[0], dubbed.magnet), "Title of the fleet")

    host.config |= cluster.config
    host.restart()

    assert cluster.hosts[0].wait_until_indexed(film_id)["title"] == "Title of the fleet"
    assert_plays(host, film_id, dubbed.directory / "Film.mkv")


def test_indexing_keeps_a_tracker_that_was_added_meanwhile(host, dubbed, tmp_path):
    film_id = add_magnet(host, dubbed.magnet.partition("&tr=")[0])
    wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}").get("indexing"), "indexing to begin")

    add_magnet(host, f"{dubbed.magnet}&tr={UNUSED_TRACKER}")
    host.wait_until_indexed(film_id)

    entry = export_catalogue(host, tmp_path / "export")[film_id]
    assert UNUSED_TRACKER.encode() in base64.b64decode(entry["metainfo_base64"])


@pytest.mark.parametrize("removes_every_episode", [False, True])
def test_episode_that_was_removed_under_an_earlier_release_stays_removed(environment, pack, removes_every_episode):
    cluster = environment.start_cluster(1)
    host = cluster.hosts[0]
    film_id = host.add_film(pack.torrent_path)
    episode_id = f"{film_id}-{pack.file_indexes['Show.S01E01.mkv']}"
    run_checked(host, "remove", episode_id)
    if removes_every_episode:
        run_checked(host, "remove", f"{film_id}-{pack.file_indexes['Show.S01E02.mkv']}")
    entry = json.loads(run_checked(host, "catalogue", "export").splitlines()[0])
    # Release 0.3.0 has only the magnet link, and no versions, until the main film is ready.
    record = {"id": film_id, "profile": entry["record"]["profile"], "state": "indexing", "is_file_undecided": True}
    host.stop()
    run_etcdctl(cluster.etcd, "del", f"/playhead/v1/catalogue/{film_id}")
    shutil.rmtree(host.data_directory)
    host.start()

    host.call_api(
        "POST",
        "/v1/catalogue",
        json={
            "version": 1,
            "film": film_id,
            "record": record,
            "metainfo_base64": "",
            "magnet": pack.magnet,
            "file_index": None,
        },
    )
    host.wait_until_indexed(film_id)

    assert host.send_request("GET", f"/v1/films/{episode_id}").status_code == 404


@pytest.mark.parametrize("is_added_last", [False, True])
def test_revisions_order_the_removals_and_the_addition_of_an_earlier_release(environment, pack, is_added_last):
    cluster = environment.start_cluster(1)
    (host,) = cluster.hosts
    film_id = host.add_film(pack.torrent_path)
    film_ids = sorted(film["film_id"] for film in host.call_api("GET", "/v1/films")["films"])
    # Without --purge, the magnet link would get its metainfo from the trash before the host stops.
    run_checked(host, "remove", film_id, "--all-episodes", "--purge")
    host.restart()
    pack.seeder.pause()
    add_magnet(host, pack.magnet)
    host.stop()
    for written_id in reversed(film_ids) if is_added_last else film_ids:
        rewrite_as_earlier_release(cluster.etcd, written_id)
    remove_entries_from_disk(host)
    pack.seeder.resume()

    host.start()
    host.wait_until_indexed(film_id)

    assert host.call_api("GET", "/v1/films")["total_count"] == (len(film_ids) if is_added_last else 1)


def test_film_without_a_source_does_not_move_to_another_profile(environment, seed_files, videos):
    cluster = environment.start_cluster(1, {"source.keep": False})
    (host,) = cluster.hosts
    release = seed_files("Film", {"Film.mkv": videos[8]})
    film_id = host.add_film(release.torrent_path)
    release.seeder.kill()
    host.stop()
    shutil.rmtree(host.data_directory / "source")
    environment.start_host(cluster.config | {"encoder.simulated_byte_divisor": 2})
    host.start()
    hosts = host.call_api("GET", "/v1/hosts")["hosts"]
    (profile,) = {member["profile"] for member in hosts} - {host.call_api("GET", f"/v1/films/{film_id}")["profile"]}

    response = host.send_request("PUT", f"/v1/films/{film_id}/profile", json={"profile": profile})

    assert response.json().get("error") == "hold_timeout"
    assert host.call_api("GET", f"/v1/films/{film_id}")["state"] == "ready"


def test_move_of_several_films_continues_after_one_whose_torrent_is_lost(host, seed_files, videos):
    lost_id = host.add_film(seed_files("First", {"First.mkv": videos[8]}).torrent_path)
    (torrent_path,) = host.data_directory.glob("torrents/*")
    film_id = host.add_film(seed_files("Second", {"Second.mkv": videos[10]}).torrent_path)
    host.stop()
    for path in [torrent_path, *host.data_directory.glob(f"source-replicas/{lost_id}/*/torrent")]:
        path.unlink()
    host.config["encoder.simulated_byte_divisor"] = 2
    host.start()

    result = run_on_host(host, "move-profile", lost_id, film_id)

    assert result.returncode == 3 and lost_id in result.stderr
    assert [event["film"] for event in host.list_events("film_moved")] == [film_id]


def test_no_episode_appears_after_the_removal_of_a_pack_that_is_being_added(cluster, seed_files, videos):
    host = cluster.hosts[0]
    pack = seed_files("Show", {f"Show.S01E{number:02}.mkv": videos[8] for number in range(1, 61)})
    film_id = add_magnet(host, pack.magnet)

    def count_films():
        return host.call_api("GET", "/v1/films?limit=1")["total_count"]

    wait_until(lambda: count_films() > 1, "the first episode")
    run_checked(host, "remove", film_id, "--all-episodes")

    wait_until(lambda: count_films() == 0, "an empty catalogue", 10)
    with pytest.raises(TimeoutError):
        wait_until(lambda: count_films() > 1, "further episodes", 3)
    assert count_films() == 0


def get_film_count(host):
    return host.call_api("GET", "/v1/films?limit=1")["total_count"]


@pytest.fixture
def large_pack(seed_files, videos):
    return seed_files("Show", {f"Show.S01E{index + 1:02}.mkv": videos[8] for index in range(LARGE_EPISODE_COUNT)})


def pause_owner_during_addition(environment, pack):
    """Return the main film's id, the paused host that is adding its episodes, and another host."""
    hosts = environment.start_cluster(3).hosts
    film_id = add_magnet(hosts[0], pack.magnet)
    # The loop does not sleep, because an episode is added within milliseconds.
    deadline = time.monotonic() + 60
    while not (owner := next((host for host in hosts if len(host.list_events("film_added")) > 2), None)):
        assert time.monotonic() < deadline, "no host adds episodes"
    owner.pause()
    return film_id, owner, next(host for host in hosts if host is not owner)


def test_removal_of_the_main_film_does_not_end_the_addition_of_episodes(environment, large_pack):
    film_id, owner, host = pause_owner_during_addition(environment, large_pack)

    run_checked(host, "remove", film_id)
    owner.resume()

    wait_until(lambda: get_film_count(host) == LARGE_EPISODE_COUNT - 1, "all other episodes", 60)


def test_other_episodes_appear_if_the_owner_crashes_after_the_removal_of_the_main_film(environment, large_pack):
    film_id, owner, host = pause_owner_during_addition(environment, large_pack)
    wait_until(lambda: get_film_count(host) > 1, "the first episode", 60)

    run_checked(host, "remove", film_id)
    owner.kill()

    wait_until(lambda: get_film_count(host) == LARGE_EPISODE_COUNT - 1, "all other episodes", 60)


def test_removal_of_the_main_film_waits_longer_than_the_default_timeout_of_30_s(environment, pack):
    host = environment.start_host()
    film_id = add_magnet(host, pack.magnet)
    host.pause()

    with ThreadPoolExecutor() as executor:
        removal = executor.submit(run_checked, host, "remove", film_id)
        time.sleep(33)
        host.resume()
        removal.result()

    assert film_id not in {film["film_id"] for film in host.call_api("GET", "/v1/films")["films"]}


def test_pack_that_is_removed_during_its_addition_and_added_again_has_all_episodes(environment, large_pack):
    film_id, owner, host = pause_owner_during_addition(environment, large_pack)

    run_checked(host, "remove", film_id, "--all-episodes")
    add_magnet(host, large_pack.magnet)
    owner.resume()

    wait_until(lambda: get_film_count(host) == LARGE_EPISODE_COUNT, "all episodes", 60)


def test_paused_owner_adds_no_episode_after_the_removal_of_its_pack(environment, large_pack):
    film_id, owner, host = pause_owner_during_addition(environment, large_pack)

    run_checked(host, "remove", film_id, "--all-episodes")
    owner.resume()

    with pytest.raises(TimeoutError):
        wait_until(lambda: get_film_count(host) > 0, "further episodes", 5)


@pytest.mark.parametrize("has_selection", [True, False])
def test_second_link_that_precedes_the_metadata_adds_its_episodes(host, pack, has_selection):
    film_id = add_magnet(host, select_first_episodes(pack).replace(pack.magnet, pack.magnet.partition("&tr=")[0]))
    selection = f"&so={pack.file_indexes['Show.S01E02.mkv']},{pack.file_indexes['Show.S01E03.mkv']}"

    add_magnet(host, pack.magnet + (selection if has_selection else ""))

    wait_until_kept(host, film_id)
    titles = [film["title"] for film in host.call_api("GET", "/v1/films")["films"]]
    assert titles == ["Show S01E01", "Show S01E02", "Show S01E03"]


def test_pack_gets_its_episodes_if_another_request_supplies_the_metainfo(environment, host, pack):
    film_id = add_magnet(host, pack.magnet.partition("&tr=")[0])
    # A running attempt would receive the metainfo. A failed film has none, like one that waits for its turn.
    entry = json.loads(run_checked(host, "catalogue", "export"))
    entry["record"] |= {"state": "failed", "failure": {"error": "internal", "message": "no attempt runs"}}
    host = environment.start_host()
    host.call_api("POST", "/v1/catalogue", json=entry)

    run_checked(host, "add", "--wait", pack.torrent_path, "--file-index", str(pack.file_indexes["Show.S01E03.mkv"]))

    assert host.call_api("GET", f"/v1/films/{film_id}")["state"] == "ready"
    assert host.call_api("GET", "/v1/films")["total_count"] == len(EPISODE_DURATIONS_S)


def test_film_of_an_earlier_release_keeps_its_file_if_its_torrent_is_lost(environment, host, pack, tmp_path):
    film_id = wait_until_kept(host, add_magnet(host, select_first_episodes(pack)))
    entry = export_catalogue(host, tmp_path / "export")[film_id]
    for member in ("source", "addition_version"):
        del entry["record"][member]
    host = environment.start_host()
    host.call_api("POST", "/v1/catalogue", json=entry)
    wait_until_kept(host, film_id)
    assert_plays(host, film_id, pack.directory / "Show.S01E02.mkv")
    host.stop()
    for path in (host.data_directory / "torrents").iterdir():
        path.unlink()
    host.start()

    run_checked(host, "add", pack.torrent_path)

    host.wait_until_indexed(film_id)
    assert_plays(host, film_id, pack.directory / "Show.S01E02.mkv")


@pytest.mark.parametrize("uses_magnet", [False, True])
def test_film_whose_torrent_was_lost_before_the_upgrade_keeps_its_file(environment, pack, uses_magnet):
    cluster = environment.start_cluster(1)
    (host,) = cluster.hosts
    film_id = wait_until_kept(host, add_magnet(host, select_first_episodes(pack)))
    # The film gets an index without a source tag, as under release 0.3.0.
    for loses_torrent in (False, True):
        assert_plays(host, wait_until_kept(host, film_id), pack.directory / "Show.S01E02.mkv")
        host.stop()
        rewrite_as_earlier_release(cluster.etcd, film_id)
        remove_entries_from_disk(host)
        if loses_torrent:
            shutil.rmtree(host.data_directory / "torrents")
            run_etcdctl(cluster.etcd, "del", "--prefix", "/playhead/v1/torrents/")
        host.start()
    if not uses_magnet:
        pack.seeder.kill()

    run_checked(host, "add", "--wait", pack.magnet if uses_magnet else pack.torrent_path)

    assert host.wait_until_indexed(film_id)["duration_s"] == pytest.approx(
        EPISODE_DURATIONS_S["Show.S01E02.mkv"], abs=0.5
    )
    assert_plays(host, film_id, pack.directory / "Show.S01E02.mkv")
    assert host.call_api("GET", "/v1/films")["total_count"] == len(EPISODE_DURATIONS_S)


def test_move_to_another_profile_keeps_the_title_that_an_earlier_release_derived(environment, host, dubbed, tmp_path):
    film_id = host.add_film(dubbed.torrent_path)
    entry = export_catalogue(host, tmp_path / "export")[film_id]
    entry["record"]["title"] = "Earlier title"
    host = environment.start_host({"encoder.simulated_byte_divisor": 2})
    host.call_api("POST", "/v1/catalogue", json=entry)

    run_checked(host, "move-profile", film_id, "--force")

    host.wait_for_event("film_indexed")
    assert host.wait_until_indexed(film_id)["title"] == "Earlier title"


@pytest.mark.parametrize(("is_forced", "is_prepared"), [(False, False), (False, True), (True, False)])
def test_kept_film_gains_no_subtitle_file_that_an_earlier_release_did_not_match(
    environment, seed_files, tmp_path, is_forced, is_prepared
):
    files = {"Film.mkv": make_sample_film(tmp_path / "Film.mkv", 6, "128x72").path.read_bytes()}
    files |= {f"Film.{code}.srt": f"1\n00:00:01,000 --> 00:00:03,000\n{code}\n".encode() for code in ("de", "en")}
    for code in ("fr", "it"):
        files[
            f"Film.{code}.idx"
        ] = f"# VobSub index file, v7\nid: {code}, index: 0\ntimestamp: 00:00:01:000, filepos: 000000000\n".encode()
        files[f"Film.{code}.sub"] = bytes(2048)
    release = seed_files("Film", files)
    unmatched_indexes = [release.file_indexes[name] for name in ("Film.de.srt", "Film.fr.idx", "Film.fr.sub")]
    host = environment.start_host({"encoder.backend": "x264"})
    film_id = host.add_film(release.torrent_path)
    entry = export_catalogue(host, tmp_path / "export")[film_id]
    entry["record"] |= {"state": "indexing", "was_kept": False}
    entry["record"]["source"]["omitted_file_indexes"] = unmatched_indexes
    cluster = environment.start_cluster(1, {"encoder.backend": "x264"})
    (host,) = cluster.hosts
    host.call_api("POST", "/v1/catalogue", json=entry)
    wait_until(
        lambda: export_catalogue(host, tmp_path / "export")[film_id]["record"]["was_kept"], "the film to be kept"
    )
    if is_prepared:
        run_checked(host, "prepare", film_id, "--rendition", "source")
        host.wait_for_event("film_prepared")
    release.seeder.kill()
    host.stop()
    rewrite_as_earlier_release(cluster.etcd, film_id, profile="earlier")
    remove_entries_from_disk(host)
    for pattern in [
        "source",
        *(f"source-replicas/*/source*/file-{index}-*" for index in unmatched_indexes),
    ]:
        for path in list(host.data_directory.glob(pattern)):
            shutil.rmtree(path)
    rename_profile(host, film_id, "earlier")

    host.start()

    wait_until_kept(host, film_id)
    if is_forced:
        run_checked(host, "move-profile", film_id, "--force")
    else:
        host.open_viewing(film_id)
    host.wait_for_event("film_moved")
    tracks = [track for track in host.wait_until_indexed(film_id)["tracks"] if track["kind"] == "subtitles"]
    assert [track["language"] for track in tracks] == ["en", "it"]
    # These are the ids of the omitted tracks in an index that has them.
    assert not {track["id"] for track in tracks} & {"subtitles-0", "subtitles-2"}
    host.restart()
    wait_until_kept(host, film_id)
    expected = Film(release.directory / "Film.mkv", "x264").compute_reference(tracks[0]["id"], 1)
    assert b"\nen" in expected and host.open_viewing(film_id, 2).fetch_segment(1, tracks[0]["id"]) == expected
    urls = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "original": True})["subtitle_urls"]
    assert [send_request("GET", url).content for url in urls] == [files["Film.en.srt"], files["Film.it.idx"]]

    host.stop()
    shutil.rmtree(
        next(host.data_directory.glob(f"source-replicas/*/source*/file-{release.file_indexes['Film.en.srt']}-*"))
    )
    host.start()
    wait_for_state(host, film_id, "incomplete")


def test_list_skips_no_film_while_titles_change(host):
    film_ids = [add_magnet(host, f"magnet:?xt=urn:btih:{number:040x}&dn=M{number}") for number in range(1, 202)]

    def rename_film_repeatedly(is_done):
        titles = itertools.cycle(["A", "Z"])
        while not is_done.is_set():
            host.call_api("PATCH", f"/v1/films/{film_ids[0]}", json={"title": next(titles)})

    is_done = threading.Event()
    with ThreadPoolExecutor() as executor:
        renaming = executor.submit(rename_film_repeatedly, is_done)
        try:
            lists = [json.loads(run_checked(host, "list", "--json")) for _ in range(20)]
        finally:
            is_done.set()
    renaming.result()
    for films in lists:
        assert sorted(film["film_id"] for film in films) == film_ids
        assert films == sorted(films, key=lambda film: (film["title"][0], int(film["title"][1:] or 0)))


class RandomOperator:
    """Applies catalogue operations to a fleet, and records which file each film must play."""

    def __init__(self, environment, pack, dubbed, seed):
        self.environment, self.pack, self.dubbed = environment, pack, dubbed
        self.generator = random.Random(seed)
        self.cluster = environment.start_cluster(2)
        self.host = self.cluster.hosts[0]
        self.paths_by_duration = {duration_s: pack.directory / name for name, duration_s in EPISODE_DURATIONS_S.items()}
        self.paths_by_duration[8] = dubbed.directory / "Film.mkv"
        self.expected_paths = {}
        self.save_backups()

    def list_film_ids(self):
        return sorted(film["film_id"] for film in self.host.call_api("GET", "/v1/films")["films"])

    def save_backups(self):
        export_catalogue(self.host, self.environment.directory / "export")
        run_etcdctl(self.cluster.etcd, "snapshot", "save", self.environment.directory / "snapshot")

    def add_film(self, *arguments):
        choices = [
            [self.pack.magnet],
            [select_first_episodes(self.pack)],
            [self.pack.torrent_path, "--file-index", str(self.generator.randrange(3))],
            [self.dubbed.torrent_path],
            [self.dubbed.magnet],
        ]
        run_checked(self.host, "add", "--wait", *(arguments or self.generator.choice(choices)))
        for film_id in self.list_film_ids():
            duration_s = round(self.host.wait_until_indexed(film_id)["duration_s"])
            self.expected_paths.setdefault(film_id, self.paths_by_duration[duration_s])

    def choose_film(self):
        return self.generator.choice(sorted(self.expected_paths, key=self.expected_paths.get))

    def remove_film(self, film_id=None):
        film_id = film_id or self.choose_film()
        run_checked(self.host, "remove", film_id)
        del self.expected_paths[film_id]

    def keep_film(self):
        run_checked(self.host, "keep", self.choose_film())

    def replace_pack(self):
        had_last_episode = self.paths_by_duration[14] in self.expected_paths.values()
        for film_id, path in list(self.expected_paths.items()):
            if path.parent == self.pack.directory:
                self.remove_film(film_id)
        self.add_film(select_first_episodes(self.pack) if had_last_episode else self.pack.torrent_path)

    def recover_etcd(self):
        directory = self.environment.directory
        replace_etcd_data(self.cluster, self.generator.choice([None, directory / "snapshot"]))
        if (directory / "export").stat().st_size:
            run_checked(self.host, "catalogue", "restore", directory / "export")
        export_catalogue(self.host, directory / "current")
        run_checked(self.host, "catalogue", "restore", directory / "current")

    def join_host(self):
        """The fleet has or has removed each of the host's ids, so its entries win."""
        host = self.environment.start_host()
        film_id = wait_until_kept(host, host.add_film(self.pack.torrent_path))
        assert_plays(host, film_id, self.paths_by_duration[14])
        for film in host.call_api("GET", "/v1/films")["films"]:
            if film["film_id"] != film_id:
                run_checked(host, "remove", film["film_id"])
        host.config |= self.cluster.config
        host.restart()
        self.cluster.hosts.append(host)

    def apply_operation(self, operation):
        absent_host = self.cluster.hosts[1]
        if operation not in (self.join_host, self.keep_film) and self.generator.random() < 0.5:
            absent_host.stop()
        operation()
        if not absent_host.is_running():
            absent_host.start()
        if not self.expected_paths:
            self.add_film()

    def check_films(self, index):
        assert self.list_film_ids() == sorted(self.expected_paths)
        for film_id, path in self.expected_paths.items():
            assert_plays(self.generator.choice(self.cluster.hosts), wait_until_kept(self.host, film_id), path, index)


@pytest.mark.parametrize("seed", [1, 2])
def test_random_operations_serve_the_named_files_and_lose_no_film(environment, pack, dubbed, seed):
    operator = RandomOperator(environment, pack, dubbed, seed)
    operations = [operator.add_film, operator.add_film, operator.remove_film, operator.keep_film, operator.join_host]
    operations += [operator.replace_pack, operator.save_backups, operator.recover_etcd]
    operator.generator.shuffle(operations)
    for operation in [operator.replace_pack, *operations, operator.replace_pack, operator.recover_etcd]:
        operator.apply_operation(operation)
        operator.check_films(3)

    pack.seeder.kill()
    dubbed.seeder.kill()
    operator.check_films(0)


def test_etcd_snapshot_does_not_make_a_retired_host_lost(environment, tmp_path):
    cluster = environment.start_cluster(2, {"cluster.lease_s": 3})
    survivor, retired = cluster.hosts
    run_etcdctl(cluster.etcd, "snapshot", "save", tmp_path / "snapshot")
    run_checked(survivor, "retire", retired.address)
    retired.stop()
    cluster.wait_until_converged()

    replace_etcd_data(cluster, tmp_path / "snapshot")

    key = f"/playhead/v1/roster/{retired.address}"
    wait_until(lambda: b"retired" in run_etcdctl(cluster.etcd, "get", key), "the retirement to be written back")
    wait_until_registration_expires(cluster, retired)
    assert not survivor.list_events("host_lost")


@pytest.mark.parametrize("has_roster_entry", [True, False])
def test_host_that_returns_replaces_no_lost_host(environment, seed_files, videos, has_roster_entry):
    cluster = environment.start_cluster(3, {"cluster.lease_s": 3, "source.check_interval_s": 2})
    survivor, restarted, lost = cluster.hosts

    def is_loss_reported():
        return f"host_lost {lost.address}" in run_on_host(survivor, "status").stderr

    def get_source_with_one_copy():
        source = get_source(survivor, film_id)
        return source if source.get("copy_count") == 1 and source["state"] in ("kept", "degraded") else None

    wait_until(lambda: run_etcdctl(cluster.etcd, "get", f"/playhead/v1/roster/{lost.address}"), "the roster entry")
    lost.kill()
    wait_until(is_loss_reported, "the loss of the host")
    film_id = wait_until_kept(survivor, add_magnet(survivor, seed_files("Film", {"Film.mkv": videos[8]}).magnet))
    restarted.stop()
    survivor.stop()
    (survivor.data_directory / "hosts").unlink()
    if not has_roster_entry:
        run_etcdctl(cluster.etcd, "del", f"/playhead/v1/roster/{restarted.address}")
    survivor.start()
    wait_until(is_loss_reported, "the roster")

    restarted.start()
    cluster.wait_until_converged()
    wait_until_kept(survivor, film_id)
    restarted.stop()
    cluster.wait_until_converged()

    assert wait_until(get_source_with_one_copy, "a copy_count of 1")["state"] == "degraded"


def wait_until_registration_expires(cluster, host):
    """Wait until host has left etcd and the membership, and then for a loss that a read of the roster reports."""
    wait_until(
        lambda: host.address.encode() not in run_etcdctl(cluster.etcd, "get", "--prefix", "/playhead/v1/hosts/"),
        "the restored registration to expire",
    )
    cluster.wait_until_converged()
    with suppress(TimeoutError):
        wait_until(lambda: cluster.list_events("host_lost"), "a lost host")


@pytest.mark.parametrize("has_disk", [False, True])
def test_export_and_list_fail_on_a_host_that_has_not_caught_up(environment, pack, has_disk):
    cluster = environment.start_cluster(2)
    host, other_host = cluster.hosts
    film_id = host.add_film(pack.torrent_path)
    wait_until(lambda: other_host.address.encode() in (host.data_directory / "hosts").read_bytes(), "the hosts file")
    for process in (host, other_host, cluster.etcd):
        process.stop()
    if not has_disk:
        shutil.rmtree(host.data_directory)
    host.spawn()
    wait_until(lambda: len(host.list_events("listening")) == 2, "the host to listen")
    wait_until(lambda: host.send_request("GET", "/v1/hosts").ok, "the host to start")

    export = run_on_host(host, "catalogue", "export")

    assert export.returncode == run_on_host(host, "list").returncode == 3
    assert (film_id in export.stdout) == has_disk

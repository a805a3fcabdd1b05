"""A backup of a damaged fleet takes nothing from the previous backup, and the exit codes of both commands are true."""

import json
import math
import os
import random
import shutil
import subprocess
from contextlib import closing

import pytest

from harness import make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import flip_bit, list_chunk_files, wait_for_state
from harness.local_films import list_films, make_command, read_film_files, vary_film, write_tree
from harness.relay import MeteredRelay
from harness.seeders import write_torrent

SUBTITLES = b"1\n00:00:01,000 --> 00:00:02,000\nHello\n"
PNG = b"\x89PNG\r\n\x1a\n" + bytes(100)


@pytest.fixture(autouse=True)
def isolate_hash_cache(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.fixture(scope="module")
def video(tmp_path_factory):
    path = tmp_path_factory.mktemp("video") / "video.mkv"
    return make_synthetic_film(path, duration_s=600, size_bytes=8_000_000).path.read_bytes()


def run_checked(host, *arguments):
    return get_output(run_on_host(host, *arguments)).strip()


def send_as_member(host, token, method, path, **options):
    return host.send_request(method, path, None, headers={"Authorization": f"Bearer {token}"}, **options)


def add_torrent_film(host, path):
    """Return the id of a kept film whose torrent is too large for etcd, which so has only its magnet link."""
    film_id = run_checked(host, "add", write_torrent(path, piece_size=16 << 10))
    assert run_checked(host, "add", path) == film_id
    return film_id


def restart_with(hosts, change_directory):
    for host in hosts:
        host.kill()
        change_directory(host.data_directory)
    for host in hosts:
        host.spawn()
    for host in hosts:
        host.wait_until_ready()


def return_to_snapshot(directory):
    shutil.rmtree(directory)
    shutil.copytree(f"{directory}.snapshot", directory)


def delete_subdirectories(*names):
    return lambda directory: [shutil.rmtree(directory / name) for name in names]


# By name, the number of hosts and what happens to each data directory.
DAMAGES = {
    "an old disk": (1, return_to_snapshot),
    "an empty disk": (1, shutil.rmtree),
    "empty disks and an intact etcd": (2, shutil.rmtree),
    "lost chunks": (1, delete_subdirectories("source-replicas")),
    "lost torrents and posters": (1, delete_subdirectories("source-replicas", "torrents", "posters")),
}


def change_state(host, generator, film_ids, member_token, directory):
    """Edit every film and a position in it, and revoke a member. Return the token that this has revoked."""
    for film_id in film_ids:
        poster = write_tree(directory, {"poster.png": PNG + generator.randbytes(8)}) / "poster.png"
        edits = [["--title", f"T{generator.random()}"], ["--synopsis", f"S{generator.random()}"]]
        run_checked(host, "edit", film_id, "--poster", poster, *generator.choice(edits))
        position = {"position_s": generator.randrange(30, 500)}
        assert send_as_member(host, member_token, "PUT", f"/v1/me/films/{film_id}", json=position).ok

    def make_admitted_token():
        token = host.make_token("viewer", "--member", "mallory")
        return send_as_member(host, token, "GET", "/v1/films").ok and token

    token = wait_until(make_admitted_token, "a token that is later than the previous revocation")
    run_checked(host, "revoke", "--member", "mallory")
    return token


def describe_fleet(host, member_token, revoked_token):
    films = {
        title: [
            film["film_id"],
            film.get("synopsis"),
            host.send_request("GET", film["poster_url"]).content,
            read_film_files(host, film["film_id"]),
            send_as_member(host, member_token, "GET", f"/v1/me/films/{film['film_id']}").json()["position_s"],
        ]
        for title, film in list_films(host).items()
    }
    return films, send_as_member(host, revoked_token, "GET", "/v1/films").status_code


@pytest.mark.parametrize(("seed", "damage"), enumerate(DAMAGES))
def test_a_backup_of_a_damaged_fleet_restores_all_that_the_previous_one_had(environment, video, tmp_path, seed, damage):
    generator, (host_count, change_directory), backup = random.Random(seed), DAMAGES[damage], tmp_path / "backup"
    hosts = environment.start_cluster(host_count).hosts if host_count > 1 else [environment.start_host()]
    host, member_token = hosts[0], hosts[0].make_token("viewer", "--member", "ada")
    files = {f"{name}/{name}.mkv": vary_film(video, number) for number, name in enumerate("ABC")}
    write_tree(tmp_path, files | {"B/B.en.srt": SUBTITLES})
    film_ids = [add_torrent_film(host, tmp_path / "A/A.mkv"), *(run_checked(host, "add", tmp_path / n) for n in "BC")]
    change_state(host, generator, film_ids, member_token, tmp_path)
    if change_directory is return_to_snapshot:
        host.stop()
        shutil.copytree(host.data_directory, f"{host.data_directory}.snapshot")
        host.start()
    run_checked(host, "remove", film_ids.pop(generator.choice([1, 2])))
    revoked_token = change_state(host, generator, film_ids, member_token, tmp_path)
    expected = describe_fleet(host, member_token, revoked_token)
    assert len(expected[0]) == 2 and expected[1] == 401
    run_checked(host, "backup", backup)

    restart_with(hosts, change_directory)
    for _ in range(2):
        run_on_host(host, "backup", backup, "--timeout", "5")

    new_host = environment.start_host()
    assert run_checked(new_host, "restore", backup).startswith("2 films are kept")
    assert describe_fleet(new_host, member_token, revoked_token) == expected


def test_a_magnet_link_does_not_replace_the_torrent_of_a_purged_film(environment, host, video, tmp_path):
    film_id = add_torrent_film(host, write_tree(tmp_path, {"A.mkv": video}) / "A.mkv")
    run_checked(host, "backup", tmp_path / "backup")
    run_checked(host, "remove", film_id, "--purge")
    run_checked(host, "add", f"magnet:?xt=urn:btih:{film_id}")
    run_checked(host, "backup", tmp_path / "backup")

    new_host = environment.start_host()
    run_checked(new_host, "restore", tmp_path / "backup")

    assert read_film_files(new_host, film_id) == {"A.mkv": video}


@pytest.fixture
def film_id(host, video, tmp_path):
    """The directory "backup" has this upload, and the revocation of mallory."""
    film_id = run_checked(host, "add", write_tree(tmp_path / "films", {"Con.Air.1997.mkv": video}))
    run_checked(host, "revoke", "--member", "mallory")
    run_checked(host, "backup", tmp_path / "backup")
    return film_id


@pytest.mark.parametrize("name", ["revocations.jsonl", "catalogue.jsonl"])
def test_a_truncated_list_without_a_copy_is_not_taken_for_an_empty_one(environment, host, film_id, tmp_path, name):
    backup, new_host = tmp_path / "backup", environment.start_host()
    for path in (backup / name, backup / "copies" / name):
        os.truncate(path, 0)

    result = run_on_host(new_host, "restore", backup)

    assert result.returncode != 0 and "may lack entries" in result.stderr and not list_films(new_host)
    assert run_on_host(host, "backup", backup).returncode == 1
    assert run_checked(new_host, "restore", backup).startswith("1 films are kept and 1 revocations apply")


def test_an_operator_can_accept_a_list_that_cannot_be_verified(environment, film_id, tmp_path):
    backup = tmp_path / "backup"
    shutil.rmtree(backup / "copies")
    (backup / "revocations.jsonl").write_text("")
    subprocess.run("sha256sum revocations.jsonl > revocations.jsonl.sha256", shell=True, cwd=backup, check=True)
    assert run_checked(environment.start_host(), "restore", backup).startswith("1 films are kept and 0 revocations")


def test_a_backup_that_was_killed_between_a_copy_and_its_list_is_repeated(host, film_id, tmp_path):
    backup = tmp_path / "backup"
    previous_files = {path: path.read_bytes() for path in backup.glob("*.jsonl*")}
    run_checked(host, "rename", film_id, "Renamed")
    run_checked(host, "backup", backup)
    for path, content in previous_files.items():
        path.write_bytes(content)
    result = run_on_host(host, "backup", backup)
    assert result.returncode == 0 and "damaged" not in result.stderr


def test_no_name_in_a_backup_is_that_of_a_windows_device(film_id, tmp_path):
    assert [path.name for path in tmp_path.glob("backup/films/*/*")] == ["_Con.Air.1997.mkv"]


def test_damage_that_cannot_be_repaired_fails_every_backup(host, film_id, tmp_path):
    (path,) = tmp_path.glob("backup/films/*/*")
    status = path.stat()
    flip_bit(path, 1000)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    restart_with([host], delete_subdirectories("source-replicas"))
    for options in (["--verify"], []):
        result = run_on_host(host, "backup", tmp_path / "backup", *options)
        assert result.returncode == 1 and f"{path} is damaged" in result.stderr


def test_an_interrupted_backup_keeps_a_film_until_its_replacement_is_copied(environment, host, film_id, tmp_path):
    run_checked(host, "remove", film_id)
    new_id = run_checked(host, "add", write_tree(tmp_path / "films", {"Con.Air.1997.en.srt": SUBTITLES}))
    with closing(MeteredRelay(host.address, 1_000_000)) as relay:
        arguments = ["backup", tmp_path / "backup"]
        command = environment.start_process(make_command(host, relay.url, tmp_path / "backup.log", *arguments))
        wait_until(relay.is_paused, "a part of the backup")
        command.kill()

    assert run_on_host(environment.start_host(), "restore", tmp_path / "backup").stdout.startswith("1 films are kept")

    run_checked(host, "backup", tmp_path / "backup")
    new_host = environment.start_host()
    run_checked(new_host, "restore", tmp_path / "backup")
    assert [film["film_id"] for film in list_films(new_host).values()] == [new_id]


def test_a_lost_subtitle_file_fails_the_backup(host, video, tmp_path):
    film_id = run_checked(host, "add", write_tree(tmp_path / "films", {"A.mkv": video, "A.en.srt": SUBTITLES}))
    host.stop()
    next(path for path in list_chunk_files([host]) if path.parent.name.endswith(f"-{len(SUBTITLES)}")).unlink()
    host.start()
    wait_for_state(host, film_id, "incomplete")

    result = run_on_host(host, "backup", tmp_path / "backup")

    assert result.returncode == 1 and "A.en.srt" in result.stderr


def test_a_lost_poster_does_not_keep_its_film_out_of_the_backup(host, video, tmp_path):
    write_tree(tmp_path, {"films/A.mkv": video, "poster.png": PNG})
    run_checked(host, "edit", run_checked(host, "add", tmp_path / "films"), "--poster", tmp_path / "poster.png")
    restart_with([host], delete_subdirectories("posters"))

    result = run_on_host(host, "backup", tmp_path / "backup")

    assert result.returncode == 1 and "poster" in result.stderr
    assert [path.read_bytes() for path in tmp_path.glob("backup/films/*/*")] == [video]


def test_the_poster_of_an_unindexed_film_is_restored(environment, host, tmp_path):
    film_id = run_checked(host, "add", "magnet:?xt=urn:btih:" + "ab" * 20)
    run_checked(host, "edit", film_id, "--poster", write_tree(tmp_path, {"poster.png": PNG}) / "poster.png")
    run_checked(host, "backup", tmp_path / "backup")
    new_host = environment.start_host()
    run_checked(new_host, "restore", tmp_path / "backup")
    assert new_host.send_request("GET", f"/v1/films/{film_id}/poster").content == PNG


def test_a_release_during_a_restore_stays(environment, host, video, tmp_path):
    film_id = add_torrent_film(host, write_tree(tmp_path, {"A.mkv": video}) / "A.mkv")
    run_checked(host, "backup", tmp_path / "backup")
    new_host = environment.start_host()
    with closing(MeteredRelay(new_host.address, 1_000_000)) as relay:
        arguments = ["restore", tmp_path / "backup"]
        command = environment.start_process(make_command(new_host, relay.url, tmp_path / "restore.log", *arguments))
        wait_until(relay.is_paused, "a part of the film")
        run_checked(new_host, "release", film_id)
        relay.byte_limit = math.inf
        assert command.wait_for_exit() == 0, command.read_log()
    assert new_host.call_api("GET", f"/v1/films/{film_id}")["is_released"]


def test_a_fleet_that_is_rebuilt_from_an_export_refuses_revoked_members(environment, host, video, tmp_path):
    run_checked(host, "add", write_tree(tmp_path / "films", {"A.mkv": video}))
    token = host.make_token("viewer", "--member", "mallory")
    run_checked(host, "revoke", "--member", "mallory")
    (tmp_path / "export").write_text(run_checked(host, "catalogue", "export", "--json"))
    new_host = environment.start_host()

    assert run_checked(new_host, "catalogue", "restore", tmp_path / "export").startswith("restored 1 of 1 entries")

    assert send_as_member(new_host, token, "GET", "/v1/films").status_code == 401


def test_a_removed_film_with_a_member_of_the_wrong_type_is_invalid(environment, host, film_id):
    run_checked(host, "remove", film_id)
    (entry,) = host.call_api("GET", "/v1/catalogue")["entries"]
    invalid_entry = json.loads(json.dumps(entry).replace('"title": "Con Air (1997)"', '"title": 1997'))
    assert invalid_entry != entry
    assert environment.start_host().send_request("POST", "/v1/catalogue", json=invalid_entry).status_code == 400


@pytest.mark.parametrize("has_nightly_backup", [False, True])
def test_a_film_that_was_added_before_the_restore_gets_its_edits(
    environment, host, video, tmp_path, has_nightly_backup
):
    write_tree(tmp_path, {"films/A.mkv": video, "poster.png": PNG})
    film_id = run_checked(host, "add", tmp_path / "films")
    run_checked(host, "edit", film_id, "--title", "Old", "--synopsis", "Plot", "--poster", tmp_path / "poster.png")
    run_checked(host, "backup", tmp_path / "backup")
    new_host = environment.start_host()
    run_checked(new_host, "add", tmp_path / "films")
    if has_nightly_backup:
        run_checked(new_host, "backup", tmp_path / "backup")
    run_checked(new_host, "rename", film_id, "New")

    run_checked(new_host, "restore", tmp_path / "backup")

    film = list_films(new_host)["New"]
    assert film["synopsis"] == "Plot" and new_host.send_request("GET", film["poster_url"]).content == PNG


def test_the_films_that_were_kept_are_restored_before_others_are_listed(environment, host, film_id, tmp_path):
    for number in range(8):
        run_checked(host, "add", f"magnet:?xt=urn:btih:{number + 1:040x}")
    run_checked(host, "backup", tmp_path / "backup")
    new_host = environment.start_host()
    with closing(MeteredRelay(new_host.address, 1_000_000)) as relay:
        environment.start_process(make_command(new_host, relay.url, tmp_path / "log", "restore", tmp_path / "backup"))
        wait_until(relay.is_paused, "a part of the film")
        assert [film["film_id"] for film in list_films(new_host).values()] == [film_id]

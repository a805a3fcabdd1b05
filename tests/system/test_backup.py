"""`playhead backup` and `playhead restore`."""

import hashlib
import json
import math
import os
import shutil
import subprocess
from contextlib import closing

import libtorrent
import pytest

from harness import make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host, run_playhead
from harness.disk_faults import flip_bit, get_source, list_chunk_files, wait_for_state
from harness.local_films import list_films, make_command, read_film_files, vary_film, write_tree
from harness.relay import MeteredRelay
from harness.releases import seed_release
from harness.seeders import write_torrent

SUBTITLES = b"1\n00:00:01,000 --> 00:00:02,000\nHello\n"
PNG = b"\x89PNG\r\n\x1a\n" + bytes(100)


@pytest.fixture(autouse=True)
def isolate_hash_cache(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    return make_synthetic_film(tmp_path_factory.mktemp("video") / "Film.mkv", duration_s=20, size_bytes=1_500_000)


def add_file(host, path):
    return get_output(run_on_host(host, "add", path)).strip()


def read_film_directory(backup):
    return {path: path.read_bytes() for path in (backup / "films").rglob("*") if path.is_file()}


def check_sums(backup):
    subprocess.run(["sha256sum", "--check", "--quiet", "--strict", "SHA256SUMS"], cwd=backup, check=True)


def call_as_member(host, token, method, path, **options):
    return host.call_api(method, path, headers={"Authorization": f"Bearer {token}"}, **options)


def get_status_code(host, token):
    return host.send_request("GET", "/v1/films", None, headers={"Authorization": f"Bearer {token}"}).status_code


def test_a_restore_rebuilds_a_fleet_that_has_lost_its_hosts_etcd_and_swarms(environment, film, tmp_path):
    cluster = environment.start_cluster(2)
    host, backup, video = cluster.hosts[0], tmp_path / "backup", film.path.read_bytes()
    # Each file shares pieces with its neighbours, of which the library keeps only some.
    pack = {f"Show.S01E0{number}.mkv": vary_film(video, number) for number in (1, 2)} | {"Show.S01E01.srt": SUBTITLES}
    with seed_release(environment, "Show.S01", pack | {"A.txt": b"a" * 999, "z.txt": b"z" * 999}) as release:
        get_output(run_on_host(host, "add", release.torrent_path, "--wait"))
        for episode in list_films(host).values():
            wait_for_state(host, episode["film_id"], "kept")
    upload_id = add_file(host, film.path)
    write_tree(tmp_path, {"poster.png": PNG, "Removed.mkv": vary_film(video, 3)})
    get_output(run_on_host(host, "edit", upload_id, "--synopsis", "Plot", "--poster", tmp_path / "poster.png"))
    get_output(run_on_host(host, "remove", add_file(host, tmp_path / "Removed.mkv")))
    revoked_token, other_token = (host.make_token("viewer", "--member", name) for name in ("bob", "ada"))
    host.call_api("POST", "/v1/revocations", json={"member": "bob"})
    call_as_member(host, other_token, "PUT", f"/v1/me/films/{upload_id}", json={"position_s": 12})
    for name in ("Kodi", "Lost"):
        device = call_as_member(host, other_token, "POST", "/v1/me/devices", json={"name": name})
    call_as_member(host, other_token, "DELETE", f"/v1/me/devices/{device['device_id']}")
    revocations = host.call_api("GET", "/v1/revocation-state")
    files = {title: read_film_files(host, listed["film_id"]) for title, listed in list_films(host).items()}

    assert get_output(run_on_host(host, "backup", backup)).startswith("3 films are backed up")
    check_sums(backup)
    assert sorted(read_film_directory(backup).values()) == sorted([*pack.values(), video, PNG])
    environment.close()
    host = environment.start_cluster(2).hosts[0]
    assert get_status_code(host, revoked_token) == 200
    refusal = run_on_host(host, "backup", backup)
    assert refusal.returncode == 1 and "playhead restore" in refusal.stderr

    assert get_output(run_on_host(host, "restore", backup)).startswith("3 films are kept")
    assert (get_status_code(host, revoked_token), get_status_code(host, other_token)) == (401, 200)
    assert host.call_api("GET", "/v1/revocation-state") == revocations and len(revocations["entries"]) == 2
    assert [entry["name"] for entry in call_as_member(host, other_token, "GET", "/v1/me/devices")["devices"]] == [
        "Kodi"
    ]
    assert call_as_member(host, other_token, "GET", f"/v1/me/films/{upload_id}")["position_s"] == 12
    films = list_films(host)
    assert {title: read_film_files(host, listed["film_id"]) for title, listed in films.items()} == files
    for listed in films.values():
        assert wait_for_state(host, listed["film_id"], "kept")["copy_count"] == 2
        assert host.open_viewing(listed["film_id"], 10).fetch_segment(5) == film.compute_reference("360p", 5)
    assert films["Film"]["synopsis"] == "Plot" and host.send_request("GET", films["Film"]["poster_url"]).content == PNG
    assert "0.0 MB sent" in get_output(run_on_host(host, "restore", backup))
    assert "0.0 MB copied" in get_output(run_on_host(host, "backup", backup))


@pytest.mark.parametrize("was_kept", [False, True])
def test_a_film_that_was_being_indexed_again_is_restored_without_its_swarm(environment, host, film, tmp_path, was_kept):
    backup, files = tmp_path / "backup", {"Film.mkv": film.path.read_bytes(), "Film.en.srt": SUBTITLES}
    with seed_release(environment, "Film", files | {"z.txt": b"z" * 999}) as release:
        film_id = host.add_film(release.torrent_path)
        wait_for_state(host, film_id, "kept")
    get_output(run_on_host(host, "backup", backup))
    # A film has this record for a moment after `playhead undelete`.
    entry = json.loads((backup / "catalogue.jsonl").read_text())
    entry["record"] |= {"state": "indexing", "info": {}, "was_kept": was_kept}
    (backup / "catalogue.jsonl").write_text(json.dumps(entry))
    shutil.rmtree(backup / "copies")
    (backup / "catalogue.jsonl.sha256").write_text(hashlib.sha256(json.dumps(entry).encode()).hexdigest())
    other_host = environment.start_host()

    assert get_output(run_on_host(other_host, "restore", backup, "--timeout", "60")).startswith("1 films are kept")

    assert read_film_files(other_host, film_id) == files
    assert other_host.open_viewing(film_id, 10).fetch_segment(5) == film.compute_reference("360p", 5)


def test_a_film_whose_subtitle_file_has_not_arrived_is_restored_as_not_kept(environment, host, film, tmp_path):
    backup, video = tmp_path / "backup", film.path.read_bytes()
    directory = write_tree(tmp_path / "Film", {"Film.mkv": video, "Film.en.srt": SUBTITLES})
    film_id = host.post_torrent(write_torrent(directory, libtorrent.create_torrent.v2_only))
    for part in wait_until(lambda: host.call_api("POST", f"/v1/films/{film_id}/upload")["parts"], "the missing parts"):
        if part["is_video"]:
            host.call_api("PUT", part["url"], data=video)

    result = run_on_host(host, "backup", backup)
    assert get_output(result).startswith("0 films are backed up") and "is not kept" in result.stderr
    other_host = environment.start_host()
    result = run_on_host(other_host, "restore", backup)

    assert get_output(result).startswith("0 films are kept") and "Film.en.srt is needed" in result.stderr
    files = other_host.call_api("GET", f"/v1/films/{film_id}/files")["files"]
    assert [file["is_stored"] for file in files] == [True, False]


def test_a_restore_waits_for_a_placement_among_nearly_full_hosts(environment, host, synthetic_film, tmp_path):
    add_file(host, synthetic_film.path)
    get_output(run_on_host(host, "backup", tmp_path / "backup"))
    # The owner defers such a repair for longer than the command waits for a library that is full.
    cluster = environment.start_cluster(3, {"store.quota_bytes": 100_000_000})
    assert get_output(run_on_host(cluster.hosts[0], "restore", tmp_path / "backup")).startswith("1 films are kept")


def test_a_backup_of_a_rebuilt_fleet_keeps_removed_devices_and_progress(environment, host, film, tmp_path):
    backup, film_id, token = (
        tmp_path / "backup",
        add_file(host, film.path),
        host.make_token("viewer", "--member", "ada"),
    )
    call_as_member(host, token, "PUT", f"/v1/me/films/{film_id}", json={"position_s": 12})
    device = call_as_member(host, token, "POST", "/v1/me/devices", json={})
    call_as_member(host, token, "DELETE", f"/v1/me/devices/{device['device_id']}")
    get_output(run_on_host(host, "backup", backup))
    rebuilt = environment.start_host()
    add_file(rebuilt, film.path)
    call_as_member(rebuilt, token, "POST", "/v1/me/devices", json={})
    get_output(run_on_host(rebuilt, "backup", backup))

    get_output(run_on_host(rebuilt, "restore", backup))

    assert rebuilt.call_api("GET", "/v1/revocation-state") == host.call_api("GET", "/v1/revocation-state")
    assert call_as_member(rebuilt, token, "GET", f"/v1/me/films/{film_id}")["position_s"] == 12


def list_metadata_files(backup):
    return [*backup.glob("*.jsonl"), *backup.glob("manifests/*")]


def prepend_damaged_lines(path):
    path.write_text("{damaged\n{}\n" + path.read_text())


@pytest.fixture
def backup_with_revocation(host, film, tmp_path):
    """Return the backup's directory, its film's id, and the token of a revoked member."""
    backup, film_id, token = (
        tmp_path / "backup",
        add_file(host, film.path),
        host.make_token("viewer", "--member", "bob"),
    )
    call_as_member(host, token, "PUT", f"/v1/me/films/{film_id}", json={"position_s": 12})
    host.call_api("POST", "/v1/revocations", json={"member": "bob"})
    get_output(run_on_host(host, "backup", backup))
    return backup, film_id, token


@pytest.mark.parametrize(
    "damage_file",
    [prepend_damaged_lines, lambda path: flip_bit(path, 20), lambda path: path.write_text(""), os.unlink],
    ids=["invalid lines", "a flipped bit", "empty", "missing"],
)
def test_damaged_lists_and_manifests_lose_nothing(environment, host, backup_with_revocation, damage_file):
    backup, film_id, revoked_token = backup_with_revocation
    for directory in (backup, backup / "copies"):
        for path in list_metadata_files(directory):
            damage_file(path)
        other_host = environment.start_host()

        assert get_output(run_on_host(other_host, "restore", backup)).startswith("1 films are kept")

        assert get_status_code(other_host, revoked_token) == 401
        new_token = host.make_token("viewer", "--member", "bob")
        assert call_as_member(other_host, new_token, "GET", f"/v1/me/films/{film_id}")["position_s"] == 12
        # This repairs the files, so that the next round has only the other damage.
        assert "0.0 MB copied" in run_on_host(host, "backup", backup).stdout
    check_sums(backup)


def test_lists_that_are_damaged_and_have_no_copy_admit_no_revoked_member(environment, host, backup_with_revocation):
    backup, film_id, revoked_token = backup_with_revocation
    shutil.rmtree(backup / "copies")
    revocations = (backup / "revocations.jsonl").read_text()
    for path in backup.glob("*.jsonl"):
        prepend_damaged_lines(path)
    other_host = environment.start_host()
    result = run_on_host(other_host, "restore", backup)
    assert result.returncode != 0 and "no film is restored" in result.stderr and not list_films(other_host)

    (backup / "revocations.jsonl").write_text(revocations)
    assert run_on_host(other_host, "restore", backup).returncode == 1
    wait_for_state(other_host, film_id, "kept")
    assert get_status_code(other_host, revoked_token) == 401

    (backup / f"manifests/{film_id}.json").write_text("{")
    assert run_on_host(host, "backup", backup).returncode == 1
    assert "0.0 MB copied" in get_output(run_on_host(host, "backup", backup))
    check_sums(backup)


def test_an_abandoned_upload_does_not_count_as_a_removal(environment, host, synthetic_film, tmp_path):
    backup, film_id = tmp_path / "backup", add_file(host, synthetic_film.path)
    get_output(run_on_host(host, "backup", backup))
    small_host = environment.start_host({"store.quota_bytes": 20_000_000})
    assert "does not fit" in run_on_host(small_host, "add", synthetic_film.path).stderr
    assert "playhead restore" in run_on_host(small_host, "backup", backup).stderr
    small_host.config["store.quota_bytes"] = None
    small_host.restart()

    get_output(run_on_host(small_host, "restore", backup))

    assert read_film_files(small_host, film_id) == {"synthetic.mkv": synthetic_film.path.read_bytes()}


def test_an_interrupted_backup_leaves_the_previous_one_intact(environment, host, film, synthetic_film, tmp_path):
    backup, film_id = tmp_path / "backup", add_file(host, film.path)
    get_output(run_on_host(host, "backup", backup))
    previous_files = read_film_directory(backup)
    add_file(host, synthetic_film.path)
    with closing(MeteredRelay(host.address, 10_000_000)) as relay:
        command = environment.start_process(make_command(host, relay.url, tmp_path / "backup.log", "backup", backup))
        wait_until(relay.is_paused, "a part of the backup")
        assert "another backup" in run_on_host(host, "backup", backup).stderr
        command.kill()

    assert read_film_directory(backup) == previous_files
    check_sums(backup)
    other_host = environment.start_host()
    result = run_on_host(other_host, "restore", backup)
    assert result.returncode == 1 and "the backup has only its torrent" in result.stderr
    assert get_source(other_host, film_id)["state"] == "kept"
    assert "30.0 MB copied" in get_output(run_on_host(host, "backup", backup))
    assert not list((backup / "partial").iterdir())
    assert get_output(run_on_host(other_host, "restore", backup)).startswith("2 films are kept")


def test_a_film_that_is_removed_during_a_backup_is_no_failure(environment, host, tmp_path):
    film_id = add_file(host, make_synthetic_film(tmp_path / "Large.mkv", size_bytes=80_000_000).path)
    with closing(MeteredRelay(host.address, 1_000_000)) as relay:
        arguments = ["backup", tmp_path / "backup"]
        command = environment.start_process(make_command(host, relay.url, tmp_path / "backup.log", *arguments))
        wait_until(relay.is_paused, "a part of the backup")
        get_output(run_on_host(host, "remove", film_id))
        relay.byte_limit = math.inf
        assert command.wait_for_exit() == 0 and "removed meanwhile" in command.read_log()
    assert get_output(run_on_host(environment.start_host(), "restore", tmp_path / "backup")).startswith("0 films")


@pytest.mark.parametrize(("removal_count", "expected_code"), [(4, 0), (5, 1)])
def test_a_backup_fails_if_a_film_is_removed_during_its_last_pass(host, film, tmp_path, removal_count, expected_code):
    videos = {f"Film {number}.mkv": vary_film(film.path.read_bytes(), number) for number in range(removal_count)}
    write_tree(tmp_path / "films", videos)
    film_ids, pending_removals = add_file(host, tmp_path / "films").split(), []

    def remove_one_film_per_pass(request):
        if request.startswith(b"GET /v1/catalogue") and film_ids:
            pending_removals.append(film_ids.pop())
        if pending_removals and request.startswith(f"GET /v1/films/{pending_removals[-1]}/files".encode()):
            get_output(run_on_host(host, "remove", pending_removals.pop()))

    with closing(MeteredRelay(host.address, math.inf)) as relay:
        relay.inspect_request = remove_one_film_per_pass
        result = run_playhead(
            "backup", tmp_path / "backup", "--server", relay.url, PLAYHEAD_TOKEN=host.make_token("admin")
        )

    assert result.stderr.count("removed meanwhile") == removal_count
    assert result.returncode == expected_code
    assert ("removed during each of 5 passes" in result.stderr) == (expected_code == 1)
    assert get_output(run_on_host(host, "backup", tmp_path / "backup")).startswith("0 films are backed up")


def test_a_damaged_file_is_not_restored_and_is_copied_again(environment, host, film, tmp_path):
    backup = tmp_path / "backup"
    add_file(host, film.path)
    get_output(run_on_host(host, "backup", backup))
    (path,) = read_film_directory(backup)
    status = path.stat()
    flip_bit(path, 1000)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    other_host = environment.start_host()
    result = run_on_host(other_host, "restore", backup)
    assert result.returncode == 1 and f"{path} is damaged" in result.stderr and not list_chunk_files([other_host])
    assert f"{path} is damaged" in run_on_host(host, "backup", backup, "--verify").stderr
    assert path.read_bytes() == film.path.read_bytes()


def test_names_from_a_torrent_stay_inside_the_backup(host, film, tmp_path):
    video = film.path.read_bytes()
    contents = {"../../a\n.mkv": video, "../../a\n.srt": SUBTITLES, "../../A\n.SRT": SUBTITLES * 2}
    data = b"".join(contents.values())
    info = {
        "name": "../..",
        "piece length": 1 << 18,
        "pieces": b"".join(
            hashlib.sha1(data[start : start + (1 << 18)]).digest() for start in range(0, len(data), 1 << 18)
        ),
        "files": [{"path": path.split("/"), "length": len(content)} for path, content in contents.items()],
    }
    local = write_tree(tmp_path / "local", {"v.mkv": video, "v.srt": SUBTITLES, "v.de.srt": SUBTITLES * 2})
    (tmp_path / "odd.torrent").write_bytes(libtorrent.bencode({"info": info}))
    film_id = host.post_torrent(tmp_path / "odd.torrent")
    assert add_file(host, local) == film_id
    get_output(run_on_host(host, "rename", film_id, "../../../title"))
    parent = tmp_path / "a" / "b" / "c"
    parent.mkdir(parents=True)

    get_output(run_on_host(host, "backup", parent / "backup"))

    files = read_film_directory(parent / "backup")
    assert sorted(files.values()) == sorted(contents.values())
    assert len({str(path).lower() for path in files}) == 3 and len({path.parent for path in files}) == 1
    assert [path for path in (tmp_path / "a").rglob("*") if parent not in path.parents] == [parent.parent, parent]
    assert os.listdir(parent) == ["backup"]
    check_sums(parent / "backup")


def test_a_directory_with_other_files_is_no_backup(host, tmp_path):
    directory = write_tree(tmp_path / "home", {"partial/thesis.txt": b"text"})
    for command in ("backup", "restore"):
        result = run_on_host(host, command, directory)
        assert result.returncode == 2 and "is no backup" in result.stderr
    assert [path.name for path in directory.rglob("*")] == ["partial", "thesis.txt"]

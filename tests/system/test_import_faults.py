"""`playhead add` with files that are unfinished or disappear, and with hosts that hang or restart."""

import base64
import hashlib
import math
import shutil
from contextlib import closing, contextmanager

import libtorrent
import pytest

from harness import make_synthetic_film, run_command, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import get_source, list_chunk_files
from harness.local_films import list_films, make_command, read_film_files, vary_film, write_tree
from harness.relay import MeteredRelay
from harness.seeders import write_torrent

MIB = 1 << 20
SUBTITLES = b"1\n00:00:01,000 --> 00:00:02,000\nHello\n"


@pytest.fixture(autouse=True)
def isolate_hash_cache(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.fixture(scope="module")
def video(tmp_path_factory):
    path = tmp_path_factory.mktemp("video") / "video.mkv"
    return make_synthetic_film(path, duration_s=20, size_bytes=1_500_000).path.read_bytes()


@pytest.fixture
def large_path(tmp_path):
    """A film with more parts than the command reads at once."""
    return make_synthetic_film(tmp_path / "Large.mkv", size_bytes=15 * 8 * MIB - 1000).path


def run_checked(host, *arguments):
    return get_output(run_on_host(host, *arguments)).strip()


@contextmanager
def pause_upload(environment, host, path, byte_count, *options):
    """Yield an `add` that has sent byte_count bytes, and the relay that holds back the rest."""
    with closing(MeteredRelay(host.address, byte_count)) as relay:
        log_path = environment.directory / "add.log"
        command = environment.start_process(make_command(host, relay.url, log_path, "add", path, *options))
        wait_until(relay.is_paused, "a part of the upload")
        yield command, relay


def test_a_failed_add_leaves_a_film_that_another_has_confirmed(environment, host, large_path):
    with pause_upload(environment, host, large_path, MIB) as (command, relay):
        film_id = run_checked(host, "add", large_path.rename(large_path.with_name("Moved.mkv")))
        relay.byte_limit = math.inf
        assert command.wait_for_exit() == 2
    assert get_source(host, film_id)["state"] == "kept"


def test_a_failed_add_hides_nothing_from_a_restore(environment, host, large_path, tmp_path):
    film_id = run_checked(host, "add", large_path)
    run_checked(host, "edit", film_id, "--synopsis", "Plot")
    run_checked(host, "backup", tmp_path / "backup")
    new_host = environment.start_host()
    with pause_upload(environment, new_host, large_path, MIB) as (command, relay):
        large_path.unlink()
        run_on_host(new_host, "backup", tmp_path / "backup")
        relay.byte_limit = math.inf
        assert command.wait_for_exit() == 2 and not list_films(new_host)
    run_on_host(new_host, "backup", tmp_path / "backup")

    assert run_checked(new_host, "restore", tmp_path / "backup").startswith("1 films are kept")

    assert new_host.call_api("GET", f"/v1/films/{film_id}")["synopsis"] == "Plot"


def test_add_gives_up_at_a_host_that_hangs(environment, host, large_path):
    with pause_upload(environment, host, large_path, MIB, "--timeout", "2") as (command, relay):
        # Without --timeout, a request may take 60 s.
        assert command.wait_for_exit(55) == 3


def test_zeros_that_fill_no_piece_are_an_unfinished_download(host, synthetic_film, tmp_path):
    content = bytearray(synthetic_film.path.read_bytes())
    content[9 * MIB : 13 * MIB] = bytes(4 * MIB)
    result = run_on_host(host, "add", write_tree(tmp_path / "films", {"Film.mkv": content}))
    assert result.returncode == 2 and "are zeros" in result.stderr and not list_films(host)


@pytest.mark.parametrize("name", ["Film.fr.mka", "Film.en.srt"])
def test_an_unfinished_file_beside_the_video_is_refused(host, video, tmp_path, name):
    content = b"audio" + bytes(5 * MIB) if name.endswith("mka") else bytes(100)
    result = run_on_host(host, "add", write_tree(tmp_path / "films", {"Film.mkv": video, name: content}))
    assert result.returncode == 2 and f"{name} is incomplete" in result.stderr and not list_films(host)


def test_every_vob_file_identifies_a_dvd(environment, tmp_path):
    host = environment.start_host({"encoder.backend": "x264"})
    inputs = "-v error -f lavfi -i testsrc2=size=352x240:rate=30000/1001 -f lavfi -i sine -t 6 -f dvd"
    run_command("ffmpeg", *inputs.split(), tmp_path / "title.vob")
    content = (tmp_path / "title.vob").read_bytes()
    middle = len(content) // 4096 * 2048
    film_ids = []
    for rest in (content[middle:-4096], content[middle:], content[middle:]):
        files = {"Film/VIDEO_TS/VTS_01_1.VOB": content[:middle], "Film/VIDEO_TS/VTS_01_2.VOB": rest}
        film_ids.append(run_checked(host, "add", write_tree(tmp_path / "films", files)))
        assert rest in read_film_files(host, film_ids[-1]).values()
    assert film_ids[0] != film_ids[1] == film_ids[2]


@pytest.mark.parametrize("name", ["Film.ts", "Film.m2ts"])
def test_a_transport_stream_that_ends_within_a_packet_is_incomplete(host, tmp_path, name):
    run_command("ffmpeg", *"-v error -f lavfi -i testsrc2=size=160x90:duration=5".split(), tmp_path / name)
    (tmp_path / name).write_bytes((tmp_path / name).read_bytes()[:65536])
    result = run_on_host(host, "add", tmp_path / name)
    assert result.returncode == 2 and "is incomplete" in result.stderr


def test_a_renamed_file_replaces_an_upload_whose_torrent_is_lost(host, video, tmp_path):
    lost_id = run_checked(host, "add", write_tree(tmp_path / "first", {"film.1949.mkv": video}))
    host.stop()
    for directory in ("torrents", "source-replicas"):
        shutil.rmtree(host.data_directory / directory)
    host.start()

    result = run_on_host(host, "add", write_tree(tmp_path / "second", {"Film (1949).mkv": video}), "--timeout", "20")

    assert read_film_files(host, get_output(result).strip()) == {"Film (1949).mkv": video}
    assert f"film {lost_id} had this video" in result.stderr
    assert run_checked(host, "add", tmp_path / "second") == result.stdout.strip()


def test_a_dead_swarm_holds_up_neither_the_command_nor_the_next_torrent(host, video, tmp_path):
    write_tree(tmp_path, {f"{number}.mkv": vary_film(video, number) for number in (1, 2)})
    torrents = [write_torrent(tmp_path / f"{number}.mkv") for number in (1, 2)]
    result = run_on_host(host, "add", *torrents, "--wait", "--timeout", "1")
    assert result.returncode == 3 and "skipped" not in result.stderr and len(list_films(host)) == 2


def test_the_wait_for_a_torrent_outlasts_a_restart(environment, host, video, tmp_path):
    path = write_tree(tmp_path, {"Film.mkv": video}) / "Film.mkv"
    arguments = ["add", write_torrent(path), "--wait"]
    command = environment.start_process(make_command(host, host.url, tmp_path / "add.log", *arguments))
    wait_until(command.read_log, "the film's id")
    host.restart()
    run_checked(host, "add", path)
    assert command.wait_for_exit() == 0, command.read_log()


def test_a_number_that_is_too_large_is_refused(host):
    film_id = run_checked(host, "add", "magnet:?xt=urn:btih:" + "ab" * 20)
    assert run_on_host(host, "edit", film_id, "--season", "99999999999").returncode == 2


def test_an_indexed_upload_is_not_ready_until_it_is_whole(host, large_path):
    content = large_path.read_bytes()
    pieces = [content[offset : offset + 4 * MIB].ljust(4 * MIB, b"\0") for offset in range(0, len(content), 4 * MIB)]
    hashes = base64.b64encode(b"".join(hashlib.sha1(piece).digest() for piece in pieces)).decode()
    file = {"path": "Large.mkv", "size": len(content), "piece_hashes": hashes}
    path = "/v1/films/" + host.call_api("POST", "/v1/uploads", json={"name": "Large", "files": [file]})["film_id"]
    parts = wait_until(lambda: host.call_api("POST", f"{path}/upload")["parts"], "space for the film")
    for part in parts[:7] + parts[8:]:
        (extent,) = part["extents"]
        host.call_api("PUT", part["url"], data=content[extent["offset"] : extent["offset"] + extent["size"]])
    host.wait_for_event("upload_awaited")

    film = host.call_api("GET", path)
    assert film["state"] == "indexing" and film.get("indexing", {"reason": "uploading"})["reason"] == "uploading"
    host.call_api("DELETE", f"{path}/upload")
    assert not list_films(host) and host.call_api("GET", "/v1/removed-films")["total_count"] == 0


def test_another_video_does_not_take_back_the_release_of_a_torrent(host, video, tmp_path):
    files = {"Film.mkv": vary_film(video, 1), "z.txt": b"zz"}
    content, piece_size = b"".join(files.values()), 1 << 16
    pieces = [
        hashlib.sha1(content[start : start + piece_size]).digest() for start in range(0, len(content), piece_size)
    ]
    entries = [{"path": [name], "length": len(data)} for name, data in files.items()]
    info = {"name": "Release", "piece length": piece_size, "pieces": b"".join(pieces), "files": entries}
    (tmp_path / "Release.torrent").write_bytes(libtorrent.bencode({"info": info}))
    write_tree(tmp_path / "Release", files)
    film_id = host.post_torrent(tmp_path / "Release.torrent")
    run_checked(host, "release", film_id)
    assert (
        run_checked(host, "add", write_tree(tmp_path / "Other", files | {"Film.mkv": vary_film(video, 2)})) != film_id
    )
    assert host.call_api("GET", f"/v1/films/{film_id}")["is_released"]
    assert run_checked(host, "add", tmp_path / "Release") == film_id


def test_files_are_found_by_content_and_a_changed_one_holds_up_no_other(host, video, tmp_path):
    english, french, german = (SUBTITLES.replace(b"Hello", text) for text in (b"Hello", b"Salut", b"Hallo"))
    files = {"A.mkv": video, "A.en.srt": english, "A.fr.srt": french, "A.de.srt": german}
    film_id = run_checked(host, "add", write_tree(tmp_path / "films", files))
    host.stop()
    for path in list_chunk_files([host]):
        path.unlink()
    host.start()
    write_tree(tmp_path / "films", {"A.en.srt": french, "A.fr.srt": english, "A.de.srt": german + b"!"})

    result = run_on_host(host, "add", tmp_path / "films")

    assert result.returncode == 2 and "A.de.srt is needed" in result.stderr
    listed = host.call_api("GET", f"/v1/films/{film_id}/files")["files"]
    assert [file["path"] for file in listed if not file["is_stored"]] == ["A/A.de.srt"]


def test_an_unreadable_subtitle_file_beside_a_named_video_is_reported(host, video, tmp_path):
    directory = write_tree(tmp_path / "films", {"A.mkv": video, "A.en.srt": SUBTITLES})
    (directory / "A.en.srt").chmod(0)
    command = make_command(host, host.url, tmp_path / "add.log", "add", directory / "A.mkv")
    command.spawn()
    assert command.wait_for_exit() == 2 and "A.en.srt: it cannot be read" in command.read_log()


def test_an_edit_with_an_invalid_poster_changes_nothing(host, tmp_path):
    film_id = run_checked(host, "add", "magnet:?dn=Old&xt=urn:btih:" + "ab" * 20)
    poster = write_tree(tmp_path, {"poster.gif": b"GIF89a"}) / "poster.gif"
    assert run_on_host(host, "edit", film_id, "--title", "New", "--poster", poster).returncode == 2
    assert list(list_films(host)) == ["Old"]


def test_an_episode_that_is_edited_before_its_metadata_arrives_has_its_number(host, video, tmp_path):
    files = {f"Harbor.S01E0{number}.mkv": vary_film(video, number) for number in (1, 2)}
    torrent_path = write_torrent(write_tree(tmp_path / "Harbor.S01", files))
    info_hash = libtorrent.torrent_info(str(torrent_path)).info_hash()
    film_id = run_checked(host, "add", f"magnet:?dn=Pack&xt=urn:btih:{info_hash}")
    run_checked(host, "edit", film_id, "--synopsis", "Plot")

    run_checked(host, "add", torrent_path, tmp_path / "Harbor.S01")

    film = host.wait_until_indexed(film_id)
    assert (film["synopsis"], film.get("series"), film.get("episode")) == ("Plot", "Harbor", 1)


@pytest.mark.xfail(strict=True, reason="a film's id is the hash of all its files")
def test_a_subtitle_file_is_added_to_an_upload_under_its_id(host, video, tmp_path):
    film_id = run_checked(host, "add", write_tree(tmp_path / "films", {"A.mkv": video}))
    assert run_checked(host, "add", write_tree(tmp_path / "films", {"A.en.srt": SUBTITLES})) == film_id
    assert "A.en.srt" in read_film_files(host, film_id)

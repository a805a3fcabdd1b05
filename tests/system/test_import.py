"""`playhead add` with local files, several torrents and URLs, and `playhead edit`."""

import base64
import hashlib
import json
import math
import os
import random
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import repeat
from pathlib import Path

import libtorrent
import pytest

from harness import get_binary, get_error_code, make_sample_film, make_synthetic_film, run_command, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import get_source, list_chunk_files, wait_for_state
from harness.local_films import list_films, make_command, read_film_files, vary_film, write_tree
from harness.relay import MeteredRelay
from harness.seeders import write_torrent
from harness.swarm_servers import answer_announces, run_dht_node, run_http_server

SUBTITLES = b"1\n00:00:01,000 --> 00:00:02,000\nHello\n"
PNG = b"\x89PNG\r\n\x1a\n" + bytes(100)
MOVIE_NFO = b"""<?xml version="1.0" encoding="UTF-8"?>
<movie><title>The Third Man</title><year>1949</year><plot>Vienna &amp; a zither.</plot>
<uniqueid type="imdb">tt0041959</uniqueid></movie>"""


@pytest.fixture(autouse=True)
def isolate_hash_cache(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.fixture(scope="module")
def video(tmp_path_factory):
    path = tmp_path_factory.mktemp("video") / "video.mkv"
    return make_synthetic_film(path, duration_s=20, size_bytes=1_500_000).path.read_bytes()


@pytest.fixture(scope="module")
def large_film(tmp_path_factory):
    return make_synthetic_film(tmp_path_factory.mktemp("large") / "Large.mkv", size_bytes=150_000_000)


def add_paths(host, *paths):
    """Return the outcome of each film and each skipped file, by file name."""
    lines = get_output(run_on_host(host, "add", "--json", *paths)).splitlines()
    return {os.path.basename(entry["path"]): entry for entry in map(json.loads, lines)}


def test_a_film_arrives_with_the_files_beside_it_and_plays(environment, tmp_path):
    host = environment.start_host({"encoder.backend": "x264", "source.keep": False})
    film = make_sample_film(tmp_path / "sample.mkv", 6, "640x360")
    dub = make_sample_film(tmp_path / "dub.mkv", 6, "64x64").path.read_bytes()
    poster = make_poster(tmp_path / "poster.jpg")
    files = {"tm.mkv": film.path.read_bytes(), "tm.fr.mka": dub, "Subs/tm.en.srt": SUBTITLES, "poster.jpg": poster}
    directory = write_tree(tmp_path / "Third", files | {"movie.nfo": MOVIE_NFO, "notes.txt": b"x"})

    film_id = get_output(run_on_host(host, "add", directory / "tm.mkv")).strip()

    listed = host.call_api("GET", f"/v1/films/{film_id}")
    assert (listed["state"], listed["source"]["state"]) == ("ready", "kept")
    assert (listed["title"], listed["year"]) == ("The Third Man (1949)", 1949)
    assert (listed["synopsis"], listed["external_ids"]) == ("Vienna & a zither.", {"imdb": "tt0041959"})
    assert listed["release"]["label"] == "360p Stereo"
    assert {"fr", "en"} <= {track["language_tag"] for track in listed["tracks"]}
    assert read_film_files(host, film_id) == files
    assert host.open_viewing(film_id).fetch_segment(1) == film.compute_reference("360p", 1)

    torrent = libtorrent.bdecode(host.send_request("GET", f"/v1/films/{film_id}/torrent").content)
    assert set(torrent) == {b"info"} and torrent[b"info"][b"private"] == 1
    assert hashlib.sha1(libtorrent.bencode(torrent[b"info"])).hexdigest() == film_id
    release = run_on_host(host, "release", film_id)
    assert release.returncode == 1 and "no swarm" in release.stderr


def make_poster(path):
    run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=blue:size=64x96", "-frames:v", "1", path)
    return path.read_bytes()


def test_each_file_of_an_odd_tree_is_added_or_skipped_with_a_reason(host, video, tmp_path):
    names = ["-rf.mkv", "new\nline.mkv", "\x1b[2J.mkv", "a\\b:c*.mkv", "日本語.MKV", "x" * 251 + ".mkv", "...mkv"]
    names += [os.fsdecode(b"Am\xe9lie.mkv"), "<b>$(x)\"'.mkv", "... And Justice (1979)/1.mkv"]
    files = {name: vary_film(video, number) for number, name in enumerate(names)}
    skipped = {"empty.mkv": b"", "locked.mkv": video, "noise.mkv": random.Random(1).randbytes(200_000)}
    skipped |= {"readme.txt": b"x", "._copy.mkv": b"x", "film-trailer.mkv": video[:1000], "a.torrent": b"de"}
    tree = write_tree(tmp_path / "tree", files | skipped | {"copy/again.mkv": files["-rf.mkv"], "closed/a.mkv": video})
    (tree / "locked.mkv").chmod(0)
    (tree / "closed").chmod(0)
    (tree / "dangling.mkv").symlink_to("nothing")
    (tree / "loop").symlink_to(".")
    os.mkfifo(tree / "pipe.mkv")

    command = make_command(host, host.url, tmp_path / "add.log", "add", tree)
    command.spawn()
    assert command.wait_for_exit() == 2
    (tree / "closed").chmod(0o700)

    lines = command.read_log().split("\n")
    reasons = dict(line.removeprefix(f"skipped {tree}/").split(": ", 1) for line in lines if line.startswith("skipped"))
    assert set(reasons) == {*skipped, "closed", "dangling.mkv", "pipe.mkv"}
    assert "empty" in reasons["empty.mkv"] and "Permission denied" in reasons["locked.mkv"]
    assert f"films: {len(names)} added, 0 completed, 1 present; files: {len(reasons)} skipped" in lines
    assert "\x1b" not in command.read_log()
    films = host.call_api("GET", "/v1/films")["films"]
    assert {(film["state"], film["source"]["state"]) for film in films} == {("ready", "kept")}
    contents = [content for film in films for content in read_film_files(host, film["film_id"]).values()]
    assert sorted(contents) == sorted(files.values())
    assert host.call_api("GET", "/v1/removed-films")["total_count"] == 0


@pytest.mark.parametrize("name", ["Film.mkv", "Film.mp4", "Film.avi"])
def test_a_half_copied_file_is_refused_until_it_is_whole(host, tmp_path, name):
    path = tmp_path / name
    source = "-v error -f lavfi -i testsrc2=size=160x90:duration=20 -c:v libx264 -preset ultrafast"
    run_command("ffmpeg", *source.split(), *(["-movflags", "faststart"] if path.suffix == ".mp4" else []), path)
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2])
    result = run_on_host(host, "add", path)
    assert result.returncode == 2 and f"its header declares {len(content)}; --allow-incomplete" in result.stderr
    assert not list_films(host)

    path.write_bytes(content)
    assert add_paths(host, path)[name]["outcome"] == "added"


def test_a_file_with_unwritten_ranges_is_added_only_on_request(host, synthetic_film, tmp_path):
    content = synthetic_film.path.read_bytes()
    write_tree(tmp_path, {"Film.mkv": content[:10_000_000] + bytes(10_000_000) + content[20_000_000:]})
    result = run_on_host(host, "add", tmp_path / "Film.mkv")
    assert result.returncode == 2 and "are zeros" in result.stderr and "--allow-incomplete" in result.stderr
    assert not list_films(host)
    assert add_paths(host, tmp_path / "Film.mkv", "--allow-incomplete")["Film.mkv"]["outcome"] == "added"


def test_simultaneous_uploads_of_one_video_at_different_hosts_are_one_film(environment):
    cluster = environment.start_cluster()

    def create_upload(host, name, piece_hash, barrier):
        file = {"path": f"{name}.mkv", "size": 1000, "piece_hashes": base64.b64encode(piece_hash).decode()}
        headers = {"Authorization": f"Bearer {host.make_token('admin')}"}
        barrier.wait()
        return host.call_api("POST", "/v1/uploads", None, headers=headers, json={"name": name, "files": [file]})

    with ThreadPoolExecutor(len(cluster.hosts)) as pool:
        for number in range(5):
            arguments = repeat(bytes([number]) * 20), repeat(threading.Barrier(len(cluster.hosts)))
            replies = list(pool.map(create_upload, cluster.hosts, "ABC", *arguments))
            assert len({reply["film_id"] for reply in replies}) == 1


def test_an_upload_is_announced_to_no_tracker_and_no_dht_node(environment, video, tmp_path):
    public_hash = "ab" * 20
    with run_dht_node() as dht, run_http_server(answer_announces([])) as tracker:
        host = environment.start_host({"swarm.dht_bootstrap_nodes": [dht.address]})
        film_id = add_paths(host, write_tree(tmp_path / "files", {"Film.mkv": video}))["Film.mkv"]["film_id"]
        # A viewer who needs bytes that the library has lost would start the download of a torrent's film.
        host.kill()
        for path in list_chunk_files([host]):
            path.unlink()
        host.config["edge.hold_timeout_s"] = 2
        host.start()
        magnet = f"magnet:?tr={tracker.url}/announce&xt=urn:btih:"
        reply = host.send_request("POST", "/v1/films", json={"magnet": magnet + film_id})
        assert host.open_viewing(film_id, 10).request_segment(5).status_code == 503

        host.call_api("POST", "/v1/films", json={"magnet": magnet + public_hash})
        wait_until(lambda: dht.info_hashes and tracker.targets, "the public torrent to be announced")

    assert dht.info_hashes == {public_hash}
    assert {announce["info_hash"].encode("latin-1").hex() for announce in tracker.list_announces()} == {public_hash}
    assert get_error_code(reply) == "conflict"


def test_the_discs_of_a_film_play_in_turn_and_share_its_nfo_file(host, video, tmp_path):
    files = {f"grp-ttm-cd{number}.mkv": vary_film(video, number) for number in (1, 2)} | {"grp-ttm.nfo": MOVIE_NFO}
    added = add_paths(host, write_tree(tmp_path / "files", files))

    (title,) = host.call_api("GET", "/v1/titles", "viewer")["items"]
    first = host.call_api("GET", f"/v1/me/films/{added['grp-ttm-cd1.mkv']['film_id']}", "viewer")
    assert (title["title"], first["title"], first["year"]) == ("The Third Man (1949)", "The Third Man (1949) CD1", 1949)
    assert first["next_episode"]["film_id"] == added["grp-ttm-cd2.mkv"]["film_id"]


def test_a_renamed_or_moved_film_is_not_added_again(host, video, tmp_path):
    first = write_tree(tmp_path / "first", {"Film.1999.mkv": video, "Film.1999.srt": SUBTITLES})
    film_id = add_paths(host, first)["Film.1999.mkv"]["film_id"]
    second = write_tree(
        tmp_path / "second", {"Other.mkv": video, "Other.de.srt": SUBTITLES.replace(b"Hello", b"Hallo")}
    )

    outcomes = add_paths(host, second)

    assert (outcomes["Other.mkv"]["outcome"], outcomes["Other.mkv"]["film_id"]) == ("present", film_id)
    assert "added without it" in outcomes["Other.de.srt"]["reason"]
    assert list(list_films(host)) == ["Film (1999)"]


@pytest.mark.parametrize("command", ["undelete", "add"])
def test_a_removed_upload_returns_from_the_trash(host, video, tmp_path, command):
    path = write_tree(tmp_path / "files", {"Film.mkv": video}) / "Film.mkv"
    film_id = add_paths(host, path)["Film.mkv"]["film_id"]
    times = {file: file.stat().st_mtime_ns for file in list_chunk_files([host])}
    get_output(run_on_host(host, "remove", film_id))

    get_output(run_on_host(host, command, film_id if command == "undelete" else path))

    assert host.wait_until_indexed(film_id)["state"] == "ready" and wait_for_state(host, film_id, "kept")
    assert {file: file.stat().st_mtime_ns for file in list_chunk_files([host])} == times


def test_an_upload_that_has_lost_bytes_is_completed_by_its_file(host, video, tmp_path):
    path = write_tree(tmp_path / "files", {"Film.mkv": video}) / "Film.mkv"
    film_id = add_paths(host, path)["Film.mkv"]["film_id"]
    host.kill()
    list_chunk_files([host])[0].unlink()
    host.start()
    wait_until(lambda: "add its files again" in wait_for_state(host, film_id, "incomplete")["reason"], "the reason")
    assert run_on_host(host, "backup", tmp_path / "backup").returncode == 1

    assert add_paths(host, path)["Film.mkv"]["outcome"] == "completed"
    assert read_film_files(host, film_id) == {"Film.mkv": video}


def test_an_upload_whose_torrent_is_lost_is_repaired_by_its_file(host, video, tmp_path):
    path = write_tree(tmp_path / "files", {"Film.mkv": video}) / "Film.mkv"
    film_id = add_paths(host, path)["Film.mkv"]["film_id"]
    get_output(run_on_host(host, "rename", film_id, "Renamed"))
    host.stop()
    for directory in ("torrents", "source-replicas"):
        shutil.rmtree(host.data_directory / directory)
    host.start()

    outcome = add_paths(host, path, "--timeout", "60")["Film.mkv"]

    assert (outcome["outcome"], outcome["film_id"], outcome["title"]) == ("completed", film_id, "Renamed")
    assert get_output(run_on_host(host, "backup", tmp_path / "backup")).startswith("1 films are backed up")


def test_episodes_get_their_series_from_the_directories_and_sort_by_number(host, video, tmp_path):
    files = {f"Season 2/{number}.mkv": vary_film(video, number) for number in (1, 2, 10)}
    files["tvshow.nfo"] = b'<tvshow><title>The Show</title><uniqueid type="tvdb">7</uniqueid></tvshow>'
    files["Season 2/2.nfo"] = b"<episodedetails><title>Two</title><plot>It goes on.</plot></episodedetails>"
    add_paths(host, write_tree(tmp_path / "The Show", files))

    films = list_films(host)

    assert list(films) == ["The Show S02E01", "The Show S02E02 Two", "The Show S02E10"]
    for film, number in zip(films.values(), (1, 2, 10)):
        assert [film[name] for name in ("series", "season", "episode")] == ["The Show", 2, number]
        assert film["external_ids"] == {"tvdb": "7"}


def test_a_relative_path_may_look_like_a_list_or_a_command(host, video, tmp_path, monkeypatch):
    names = ["[Group] Show, A [1080p]", "list"]
    monkeypatch.chdir(write_tree(tmp_path, {f"{name}/{len(name)}.mkv": vary_film(video, len(name)) for name in names}))
    assert [entry["outcome"] for entry in add_paths(host, *names).values()] == ["added", "added"]


def test_the_hook_adds_what_radarr_and_sonarr_import(host, video, tmp_path):
    write_tree(tmp_path, {"a/a - 04.mkv": vary_film(video, 1), "b/b.mkv": vary_film(video, 2)})
    variables = {"PLAYHEAD_SERVER": host.url, "PLAYHEAD_TOKEN": host.make_token("admin")}
    variables["PATH"] = f"{get_binary('playhead').parent}:{os.environ['PATH']}"
    movie = {"moviefile_path": tmp_path / "a/a - 04.mkv", "movie_title": "-$(x) 'A'", "movie_year": "1949"}
    movie |= {"movie_imdbid": "", "movie_tmdbid": "1092"}
    episode = {"episodefile_path": tmp_path / "b/b.mkv", "series_title": "Show", "series_tvdbid": "7"}
    episode |= {"episodefile_seasonnumber": "0", "episodefile_episodenumbers": "3,4"}
    for program, values in (("radarr", movie), ("sonarr", episode)):
        for event in ("Test", "Grab", "Download"):
            own = {f"{program}_{name}": value for name, value in (values | {"eventtype": event}).items()}
            subprocess.run([Path(__file__).parents[2] / "packaging/arr-hook"], env=variables | own, check=True)

    films = list_films(host)

    assert (films["-$(x) 'A' (1949)"]["year"], films["-$(x) 'A' (1949)"]["external_ids"]) == (1949, {"tmdb": "1092"})
    assert not any(films["-$(x) 'A' (1949)"].get(name) for name in ("series", "season", "episode"))
    assert [films["b"][name] for name in ("series", "season", "episode")] == ["Show", 0, 3]


def test_an_upload_resumes_after_the_command_and_a_host_are_killed(environment, large_film, tmp_path):
    cluster = environment.start_cluster()
    host, size = cluster.hosts[0], large_film.path.stat().st_size
    path = shutil.copy(large_film.path, tmp_path)
    with closing(MeteredRelay(host.address, size * 0.7)) as relay:
        command = environment.start_process(make_command(host, relay.url, tmp_path / "add.log", "add", path))
        wait_until(relay.is_paused, "a part of the upload")
        command.kill()
    (film_id,) = [film["film_id"] for film in list_films(host).values()]
    stored_size = wait_for_state(host, film_id, "fetching")["stored_bytes"]
    assert 0 < stored_size < size

    os.rename(path, tmp_path / "Renamed.mkv")
    stored_times = {file: file.stat().st_mtime_ns for file in list_chunk_files(cluster.hosts)}
    with closing(MeteredRelay(host.address, 1_000_000)) as relay:
        arguments = ["add", tmp_path / "Renamed.mkv"]
        command = environment.start_process(make_command(host, relay.url, tmp_path / "resume.log", *arguments))
        wait_until(relay.is_paused, "the upload to resume")
        holder = next(other for other in cluster.hosts if list_chunk_files([other]))
        holder.kill()
        holder.start()
        cluster.wait_until_converged()
        relay.byte_limit = math.inf
        assert command.wait_for_exit() == 0, command.read_log()

    assert film_id in command.read_log().split("\n") and len(list_films(host)) == 1
    assert len(list_chunk_files(cluster.hosts)) >= 2 * math.ceil(size / 2**20)
    assert any(file.exists() and file.stat().st_mtime_ns == time for file, time in stored_times.items())
    assert read_film_files(host, film_id) == {"Large.mkv": large_film.path.read_bytes()}
    assert host.open_viewing(film_id, 500).fetch_segment(250) == large_film.compute_reference("360p", 250)


def test_a_film_that_does_not_fit_is_reported_and_not_listed(environment, large_film):
    host = environment.start_host({"store.quota_bytes": 100_000_000})
    result = run_on_host(host, "add", large_film.path)
    assert (result.returncode, result.stdout) == (3, "") and "does not fit" in result.stderr
    assert not list_films(host) and not list_chunk_files([host])


def test_a_part_with_other_bytes_is_refused(host, video):
    hashes = hashlib.sha1(video.ljust(4 << 20, b"\0")).digest()
    file = {"path": "../../Film.mkv", "size": len(video), "piece_hashes": base64.b64encode(hashes).decode()}
    film_id = host.call_api("POST", "/v1/uploads", json={"name": "..", "files": [file]})["film_id"]
    (part,) = wait_until(lambda: host.call_api("POST", f"/v1/films/{film_id}/upload")["parts"], "space for the film")

    assert get_error_code(host.send_request("PUT", part["url"], data=video[:-1] + b"?")) == "source_damaged"
    assert get_error_code(host.send_request("PUT", part["url"], data=video[:-1])) == "bad_request"
    assert not list_chunk_files([host])
    assert (
        host.send_request("POST", "/v1/uploads", json={"name": "a", "files": [file | {"size": 5 << 20}]}).status_code
        == 400
    )


@pytest.mark.parametrize("flags", [libtorrent.create_torrent.v1_only, libtorrent.create_torrent.v2_only, 0])
def test_local_files_complete_a_torrent_without_a_swarm(host, synthetic_film, tmp_path, flags):
    files = {"Film.mkv": synthetic_film.path.read_bytes(), "Film.en.srt": SUBTITLES}
    directory = write_tree(tmp_path / "Film.1999.1080p", files | {"A.txt": b"a" * 1000, "z.txt": b"z" * 2000})
    film_id = host.post_torrent(write_torrent(directory, flags))
    (directory / "Film.mkv").rename(directory / "Renamed.mkv")

    outcome = add_paths(host, directory)["Renamed.mkv"]

    assert (outcome["outcome"], outcome["film_id"]) == ("completed", film_id)
    assert get_source(host, film_id)["state"] == "kept" and len(list_films(host)) == 1
    assert read_film_files(host, film_id) == files
    assert host.open_viewing(film_id).fetch_segment(0) == synthetic_film.compute_reference("360p", 0)
    assert add_paths(host, directory)["Renamed.mkv"]["outcome"] == "present"


def test_episodes_of_equal_size_complete_a_pack_whose_files_share_pieces(host, video, tmp_path):
    files = {f"Show.S01E0{number}.mkv": vary_film(video, number) for number in (1, 2, 3)}
    directory = write_tree(tmp_path / "Show.S01", files)
    host.post_torrent(write_torrent(directory, piece_size=1 << 16))

    result = run_on_host(host, "add", directory)

    assert "0 added" in result.stderr and "film of its own" not in result.stderr and result.returncode == 0
    stored = [read_film_files(host, film["film_id"]) for film in list_films(host).values()]
    assert stored == [{name: content} for name, content in files.items()]


def test_the_nfo_file_of_a_movie_overrides_an_episode_number_without_a_season(host, video, tmp_path):
    names = ["Apollo - 13", "Show S01E02", "Catch - 22"]
    files = {f"{name}.mkv": vary_film(video, number) for number, name in enumerate(names)}
    files |= {f"{name}.nfo": b"<movie><title>Title</title><year>1995</year></movie>" for name in names[:2]}
    directory = write_tree(tmp_path / "files", files)
    film_ids = [add_paths(host, directory)[f"{name}.mkv"]["film_id"] for name in names]
    get_output(run_on_host(host, "edit", film_ids[2], "--nfo", directory / "Apollo - 13.nfo"))

    films = [host.call_api("GET", f"/v1/films/{film_id}") for film_id in film_ids]

    assert [(film["title"], film.get("series"), film.get("episode")) for film in films] == [
        ("Title (1995)", None, None),
        ("Show S01E02 Title", "Show", 2),
        ("Title (1995)", None, None),
    ]


def test_a_file_that_cannot_be_verified_against_a_torrent_becomes_a_film_of_its_own(host, video, tmp_path):
    directory = write_tree(tmp_path / "Release", {"A.txt": b"a", "Film.mkv": video, "z.txt": b"zz"})
    torrent_id = host.post_torrent(write_torrent(directory))
    result = run_on_host(host, "add", write_tree(tmp_path / "Alone", {"Film.mkv": video}))
    assert get_output(result).strip() != torrent_id and ".txt is needed" in result.stderr
    assert not list_chunk_files([host], torrent_id)


def test_a_file_that_differs_only_in_a_shared_piece_is_not_taken_for_a_kept_film(host, video, tmp_path):
    directory = write_tree(tmp_path / "Release", {"A.txt": b"a", "Film.mkv": vary_film(video, 1), "z.txt": b"zz"})
    torrent_id = host.post_torrent(write_torrent(directory, piece_size=1 << 16))
    assert add_paths(host, directory)["Film.mkv"]["film_id"] == torrent_id
    edited = vary_film(video, 2)
    outcome = add_paths(host, write_tree(tmp_path / "Edited", {"Film.mkv": edited}))["Film.mkv"]
    assert outcome["outcome"] == "added" and read_film_files(host, outcome["film_id"]) == {"Film.mkv": edited}


def test_several_torrents_and_urls_are_added_although_one_is_refused(host, video, tmp_path):
    paths = [write_tree(tmp_path, {f"{number}.mkv": vary_film(video, number)}) / f"{number}.mkv" for number in (1, 2)]
    first, second = map(write_torrent, paths)
    magnet = "magnet:?xt=urn:btih:" + "ab" * 20
    replies = {
        "/get?passkey=secret": (302, {"Location": "/file"}, b""),
        "/file": (200, {}, second.read_bytes()),
        "/magnet": (301, {"Location": magnet}, b""),
        "/page?passkey=secret": (200, {}, b"<html>"),
    }
    with run_http_server(lambda request: replies[request.path]) as server:
        urls = [server.url + path for path in ("/page?passkey=secret", "/get?passkey=secret", "/magnet")]
        result = run_on_host(host, "add", first, *urls)

    assert result.returncode == 2 and "skipped argument 2" in result.stderr and "secret" not in result.stderr
    hashes = [str(libtorrent.torrent_info(str(path)).info_hash()) for path in (first, second)]
    assert result.stdout.split() == [*hashes, "ab" * 20]


def test_metadata_and_a_poster_are_edited_and_reach_a_new_host(environment, video, tmp_path):
    cluster = environment.start_cluster(2, {"source.check_interval_s": 1})
    host = cluster.hosts[0]
    directory = write_tree(tmp_path / "files", {"Film.2001.mkv": video, "a.png": PNG, "a.xml": MOVIE_NFO})
    film_id = get_output(run_on_host(host, "add", directory / "Film.2001.mkv")).strip()

    def edit_film(*arguments):
        return json.loads(get_output(run_on_host(host, "edit", film_id, "--json", *arguments)))

    assert edit_film("--title", "Untitled")["year"] == 2001
    film = edit_film(
        "--nfo", directory / "a.xml", "--id", "tmdb=1092", "--synopsis", "", "--poster", directory / "a.png"
    )
    assert (film["title"], film["external_ids"]) == ("The Third Man (1949)", {"imdb": "tt0041959", "tmdb": "1092"})
    assert "synopsis" not in film
    for arguments in (["--year", "soon"], ["--poster", directory / "a.xml"], ["--id", "imdb=1"], []):
        assert run_on_host(host, "edit", film_id, *arguments).returncode == 2

    newcomer = environment.start_host(cluster.config)
    wait_until(lambda: list(newcomer.data_directory.glob(f"posters/{film_id}+*[0-9a-f]")), "the poster to be copied")
    response = newcomer.send_request("GET", film["poster_url"], "viewer")
    assert (response.headers["Content-Type"], response.content) == ("image/png", PNG)
    assert edit_film("--reset-poster")["poster_url"] != film["poster_url"]

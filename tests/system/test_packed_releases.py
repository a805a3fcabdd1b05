"""Films that consist of several files of their torrent."""

import hashlib
import shutil
import socketserver
import struct
import threading
import time
from contextlib import contextmanager, suppress

import libtorrent
import pytest

from harness import Film, make_sample_film, run_command, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import get_source, wait_for_state
from harness.releases import seed_release
from harness.seeders import run_tracker

DVD_SECTOR_SIZE = 2048
PIECE_SIZE = 16 << 10
MISSING_FILE = b"OTTO" * 250_000
UNCHOKE, REQUEST, PIECE, HAVE_ALL, REJECT = 1, 6, 7, 14, 16
FAST_EXTENSION = bytes(7) + b"\x04"


@pytest.fixture
def host(environment):
    return environment.start_host({"encoder.backend": "x264", "encoder.budget": 1})


def run_ffmpeg(arguments, path):
    run_command("ffmpeg", "-v", "error", *arguments.split(), path)
    return path.read_bytes()


def wait_until_kept(host, film_id):
    wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}")["source"]["state"] == "kept", "a kept film")


def test_dvd_title_is_one_film_that_outlives_its_swarm(environment, host, tmp_path):
    inputs = "-f lavfi -i testsrc2=s=320x240:r=25:d=12 -f lavfi -i sine=d=12"
    content = run_ffmpeg(f"{inputs} -c:v mpeg2video -q:v 4 -c:a ac3 -ar 48000 -f dvd", tmp_path / "whole.mpg")
    size = len(content) * 2 // 5 // DVD_SECTOR_SIZE * DVD_SECTOR_SIZE
    files = {f"VIDEO_TS/VTS_01_{index + 1}.VOB": content[index * size :][:size] for index in range(3)}
    with seed_release(environment, "Some.Film.1999.DVD5", files | {"VIDEO_TS/VTS_01_0.VOB": content[:size]}) as release:
        film_id = host.add_film(release.torrent_path)
        description = host.wait_until_indexed(film_id)
        assert (description["title"], round(description["duration_s"])) == ("Some Film (1999)", 12)
        assert len(host.call_api("GET", "/v1/films")["films"]) == 1
        wait_until_kept(host, film_id)
        release.seeder.kill()
    host.stop()
    host.start()

    viewing, whole = host.open_viewing(film_id), Film(tmp_path / "whole.mpg", "x264")
    for index in range(description["segment_count"]):
        assert viewing.fetch_segment(index) == whole.compute_reference("360p", index)
    first_part = Film(release.directory / "VIDEO_TS/VTS_01_1.VOB", "x264")
    assert first_part.compute_reference("audio-0", 5) == viewing.fetch_segment(5, "audio-0")


@pytest.mark.parametrize("should_keep", [False, True])
def test_episode_has_its_own_audio_file_subtitles_and_fonts(environment, tmp_path, should_keep):
    host = environment.start_host({"encoder.backend": "x264", "source.keep": should_keep})
    video = make_sample_film(tmp_path / "film.mkv", 6, "128x72").path.read_bytes()
    script = "[Script Info]\n[Events]\nDialogue: 0,0:00:02.00,0:00:03.00,Default,,0,0,0,,Episode {}\n"
    files = {"Fonts/sign.otf": b"OTTO font"}
    for number in (1, 2):
        audio = run_ffmpeg(f"-f lavfi -i sine={number}000:d=6", tmp_path / f"{number}.ac3")
        files[f"[Raws] Show - 0{number}.mkv"] = video
        files[f"Sound/[Dub] Show - 0{number}.rus.ac3"] = audio
        files[f"Subs/[Team] Show - 0{number}.ass"] = script.format(number).encode()
    with seed_release(environment, "Show", files) as release:
        host.add_film(release.torrent_path)
        films = host.call_api("GET", "/v1/films")["films"]
        for number, film_id in enumerate((film["film_id"] for film in films), start=1):
            tracks = host.wait_until_indexed(film_id)["tracks"]
            assert [track["label"] for track in tracks] == ["Audio", "Russian", "Subtitles"]
            if should_keep:
                wait_until_kept(host, film_id)
            viewing = host.open_viewing(film_id, 2)
            film = Film(release.directory / f"[Raws] Show - 0{number}.mkv", "x264")
            assert viewing.fetch_segment(1, "audio-1") == film.compute_reference("audio-1", 1)
            assert f"Episode {number}" in viewing.fetch_segment(1, "subtitles-0").decode()
            assert viewing.request_path("fonts").content == b"\0\0\0\x09OTTO font"
        assert len(films) == 2


def test_video_beside_damaged_default_audio_is_encoded_once(environment, host, tmp_path):
    video = run_ffmpeg("-f lavfi -i testsrc2=s=128x72:r=24:d=12 -g 48", tmp_path / "film.mkv")
    audio = run_ffmpeg("-f lavfi -i sine=d=12 -c:a ac3", tmp_path / "film.mka")
    with seed_release(environment, "Film", {"Film.mkv": video, "Film.mka": audio[: len(audio) // 2]}) as release:
        film_id = host.add_film(release.torrent_path)
        host.wait_until_indexed(film_id)
        host.open_viewing(film_id, 10).fetch_segment(5)
        host.stop()
        host.start()
        host.open_viewing(film_id, 10).fetch_segment(5)
        time.sleep(3)
        assert len(host.list_events("segment_begun", rendition="360p", index=5)) == 1


def test_fonts_are_served_while_etcd_is_down_and_the_owner_has_an_empty_disk(environment, tmp_path):
    cluster = environment.start_cluster(3, {"encoder.backend": "x264"})
    files = {
        "Film.mkv": make_sample_film(tmp_path / "film.mkv", 6, "128x72").path.read_bytes(),
        "Film.ass": b"[Script Info]\n[Events]\nDialogue: 0,0:00:02.00,0:00:03.00,Default,,0,0,0,,Hello\n",
        "Fonts/sign.otf": b"OTTO font",
    }
    with seed_release(environment, "Film", files) as release:
        film_id = cluster.add_film(release.torrent_path)
        owner = next(host for host in cluster.hosts if host.list_events("film_indexed"))
        cluster.etcd.kill()
        owner.kill()
        shutil.rmtree(owner.data_directory)
        owner.start()
        for host in cluster.hosts:
            assert host.open_viewing(film_id).request_path("fonts").content == b"\0\0\0\x09OTTO font"


@contextmanager
def keep_film_without_a_font_and_its_poster(environment, host, tmp_path):
    # The middle of a missing file shares no piece with another file.
    missing_files = dict.fromkeys(["Fonts/missing.otf", "poster.jpg"], MISSING_FILE)
    files = {
        "Film.mkv": make_sample_film(tmp_path / "film.mkv", 6, "128x72").path.read_bytes(),
        "Film.ass": b"[Script Info]\n[Events]\nDialogue: 0,0:00:02.00,0:00:03.00,Default,,0,0,0,,Hello\n",
        "Fonts/sign.otf": b"OTTO font",
    }
    with seed_release(environment, "Film", files | missing_files) as release:
        release.seeder.kill()
        for path, content in missing_files.items():
            (release.directory / path).write_bytes(content[:500_000] + b"-" + content[500_001:])
        release.seeder.start()
        film_id = host.add_film(release.torrent_path)
        wait_until_kept(host, film_id)
        yield release, film_id


def test_film_that_is_kept_without_a_font_gets_it_from_a_swarm_that_has_recovered(environment, host, tmp_path):
    with keep_film_without_a_font_and_its_poster(environment, host, tmp_path) as (release, film_id):
        host.stop()
        release.seeder.kill()
        (release.directory / "Fonts/missing.otf").write_bytes(MISSING_FILE)
        release.seeder.start()
        host.start()
        viewing = host.open_viewing(film_id)
        assert MISSING_FILE in wait_until(lambda: viewing.request_path("fonts"), "the fonts").content


def test_film_that_is_downloaded_again_gets_a_font_that_its_record_does_not_list(environment, host, tmp_path):
    with keep_film_without_a_font_and_its_poster(environment, host, tmp_path) as (release, film_id):
        wait_until(lambda: '"was_kept":true' in get_output(run_on_host(host, "catalogue", "export")), "the record")
        size_bytes = get_source(host, film_id)["size_bytes"]
        # This is the state after a restore of an export of release 0.3.0.
        host.stop()
        for name in ("source", "source-replicas"):
            shutil.rmtree(host.data_directory / name, ignore_errors=True)
        host.start()
        wait_for_state(host, film_id, "kept")
        release.seeder.kill()
        (release.directory / "Fonts/missing.otf").write_bytes(MISSING_FILE)
        release.seeder.start()

        expected_size = size_bytes + len(MISSING_FILE)
        wait_until(lambda: get_source(host, film_id)["stored_bytes"] == expected_size, "the font", 110)


def test_film_that_is_kept_without_a_font_and_its_poster_serves_the_rest(environment, host, tmp_path):
    with keep_film_without_a_font_and_its_poster(environment, host, tmp_path) as (_, film_id):
        pass
    # The download gives up after 2 minutes without bytes.
    wait_until(lambda: host.send_request("GET", f"/v1/films/{film_id}/poster", "viewer"), "the poster", 180)
    assert host.open_viewing(film_id).request_path("fonts").content == b"\0\0\0\x09OTTO font"

    # A later process makes the fonts again, without the swarm.
    host.stop()
    shutil.rmtree(next(host.data_directory.glob("segments/*/*/fonts")))
    join_count = len(host.list_events("swarm_listening"))
    host.start()
    assert host.open_viewing(film_id).request_path("fonts").content == b"\0\0\0\x09OTTO font"
    assert len(host.list_events("swarm_listening")) == join_count


def test_film_plays_without_an_audio_file_that_no_peer_has(environment, host, tmp_path):
    video = make_sample_film(tmp_path / "film.mkv", 6, "128x72").path.read_bytes()
    # Each audio file spans at least 3 pieces, so the middle of one shares no piece with another file.
    audio = run_ffmpeg("-f lavfi -i sine=d=12 -b:a 640k", tmp_path / "film.ac3")
    with seed_release(
        environment, "Film", {"Film.mkv": video, "Film.rus.ac3": audio, "Film.ger.ac3": audio}
    ) as release:
        release.seeder.kill()
        with open(release.directory / "Film.rus.ac3", "r+b") as missing_file:
            missing_file.seek(len(audio) // 2)
            missing_file.write(bytes(4096))
        release.seeder.start()
        film_id = host.add_film(release.torrent_path)
        assert [track["label"] for track in host.wait_until_indexed(film_id)["tracks"]] == ["Audio", "German"]
        assert [event["file"] for event in host.list_events("audio_file_unavailable")] == ["Film/Film.rus.ac3"]
        wait_until_kept(host, film_id)
        # The reference has only the audio files that are in the directory.
        (release.directory / "Film.rus.ac3").unlink()
        film, viewing = Film(release.directory / "Film.mkv", "x264"), host.open_viewing(film_id)
        assert viewing.fetch_segment(1, "audio-1") == film.compute_reference("audio-1", 1)


@contextmanager
def run_withholding_peer(content, withheld_offsets):
    """Yield the port of a peer that announces every piece, but rejects the requests for withheld_offsets."""

    class Handler(socketserver.StreamRequestHandler):
        def send_message(self, message_id, payload=b""):
            self.wfile.write(struct.pack("!IB", len(payload) + 1, message_id) + payload)

        def handle(self):
            with suppress(ConnectionError, struct.error):
                if (handshake := self.rfile.read(68))[1:11] != b"BitTorrent":
                    return
                self.wfile.write(handshake[:20] + FAST_EXTENSION + handshake[28:48] + b"w" * 20)
                self.send_message(HAVE_ALL)
                self.send_message(UNCHOKE)
                while True:
                    message = self.rfile.read(*struct.unpack("!I", self.rfile.read(4)))
                    if message[:1] == bytes([REQUEST]):
                        piece, begin, size = struct.unpack("!III", message[1:])
                        if (offset := piece * PIECE_SIZE + begin) in withheld_offsets:
                            self.send_message(REJECT, message[1:])
                        else:
                            self.send_message(PIECE, message[1:9] + content[offset : offset + size])

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def make_info(files):
    content = b"".join(files.values())
    pieces = (content[offset : offset + PIECE_SIZE] for offset in range(0, len(content), PIECE_SIZE))
    return {
        "name": "Film",
        "files": [{"path": [name], "length": len(file_content)} for name, file_content in files.items()],
        "piece length": PIECE_SIZE,
        "pieces": b"".join(hashlib.sha1(piece).digest() for piece in pieces),
    }


def test_film_plays_without_an_audio_file_that_is_announced_but_never_sent(host, tmp_path):
    video = run_ffmpeg("-f lavfi -i testsrc2=s=320x240:d=12 -c:v mpeg4 -q:v 1 -g 1", tmp_path / "film.mkv")
    audio = run_ffmpeg("-f lavfi -i sine=d=12", tmp_path / "film.ac3")
    content = video + audio
    info = make_info({"Film.mkv": video, "Film.rus.ac3": audio})
    with run_withholding_peer(content, range(len(video), len(content))) as port, run_tracker("http", port) as url:
        (tmp_path / "film.torrent").write_bytes(libtorrent.bencode({"announce": url, "info": info}))
        film_id = host.add_film(tmp_path / "film.torrent")
        assert [event["file"] for event in host.list_events("audio_file_unavailable")] == ["Film/Film.rus.ac3"]
        viewing = host.open_viewing(film_id, 4)
        assert viewing.fetch_segment(2) == Film(tmp_path / "film.mkv", "x264").compute_reference("360p", 2)


def test_film_plays_without_a_vobsub_index_that_is_never_sent(host, tmp_path):
    video = run_ffmpeg("-f lavfi -i testsrc2=s=320x240:d=12 -c:v mpeg4 -q:v 1 -g 1", tmp_path / "film.mkv")
    text = b"1\n00:00:01,000 --> 00:00:02,000\nLine\n"
    index = b"# VobSub index file, v7 (do not modify this line!)\nid: en, index: 0\n".ljust(3 * PIECE_SIZE, b"\n")
    files = {"Film.mkv": video, "Film.srt": text, "Film.sub": bytes(2 * PIECE_SIZE), "Film.idx": index}
    content = b"".join(files.values())
    withheld_offsets = range(len(content) - len(index), len(content))
    with run_withholding_peer(content, withheld_offsets) as port, run_tracker("http", port) as url:
        (tmp_path / "film.torrent").write_bytes(libtorrent.bencode({"announce": url, "info": make_info(files)}))
        film_id = host.post_torrent(tmp_path / "film.torrent")
        wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}")["indexing"]["reason"] == "dead", "the reason")
        assert host.call_api("GET", f"/v1/films/{film_id}")["source"]["reason"] == "it is not indexed yet"
        assert host.wait_until_indexed(film_id)["state"] == "ready"
        assert [event["file"] for event in host.list_events("subtitle_file_unavailable")] == ["Film/Film.idx"]
        assert b"Line" in host.open_viewing(film_id).fetch_segment(0, "subtitles-0")

        # The index that is made again has the same tracks, and does not wait for the file.
        tracks = host.wait_until_indexed(film_id)["tracks"]
        host.stop()
        for path in host.data_directory.glob("segments/**/index"):
            shutil.rmtree(path)
        host.start()
        assert host.open_viewing(film_id, 4).fetch_segment(2)
        assert len(host.list_events("film_indexed")) == 2
        assert len(host.list_events("subtitle_file_unavailable")) == 1
        assert host.wait_until_indexed(film_id)["tracks"] == tracks


def test_dvd_title_with_a_missing_part_fails_with_its_name(environment, host):
    with seed_release(environment, "DVD", {"VTS_01_1.VOB": b"1" * 4096, "VTS_01_3.VOB": b"3" * 2048}) as release:
        film = host.wait_until_indexed(host.post_torrent(release.torrent_path))
    assert film["state"] == "failed" and "the torrent lacks VTS_01_2.VOB" in str(film)

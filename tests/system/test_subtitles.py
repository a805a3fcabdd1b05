"""Subtitles beside a film, and tracks whose bytes the picture does not need."""

import pytest

from harness import Film, get_error_code, make_sample_film, run_command, send_request, wait_until
from harness.releases import seed_release

PIECE_SIZE = 256 * 1024


@pytest.fixture
def host(environment):
    return environment.start_host({"encoder.backend": "x264", "encoder.budget": 1, "edge.hold_timeout_s": 3})


def format_srt(start_s, end_s, text):
    return f"1\r\n00:00:{start_s:02},000 --> 00:00:{end_s:02},000\r\n{text}\r\n"


def test_files_beside_the_film_become_tracks(environment, host, tmp_path):
    russian, french = "Привет, как у тебя дела сегодня?", "Ça va très bien"
    files = {
        "film.mkv": make_sample_film(tmp_path / "film.mkv", 6, "128x72").path.read_bytes(),
        "film.de.srt": bytes(100),
        "film.rus.forced.srt": format_srt(1, 3, russian).encode("cp1251"),
        "Subs/2_French.sub": f"{{24}}{{72}}{french}\n{{100}}{{110}}2\n{{120}}{{130}}3\n".encode("utf-16"),
    }
    with seed_release(environment, "release", files) as release:
        film_id = host.add_film(release.torrent_path)
        tracks = host.wait_until_indexed(film_id)["tracks"][1:]
        assert [track["label"] for track in tracks] == ["French", "German", "Russian (Forced)"]

        viewing, film = host.open_viewing(film_id, 2), Film(release.directory / "film.mkv", "x264")
        for rendition, text in (("subtitles-0", french), ("subtitles-2", russian)):
            segment = viewing.fetch_segment(1, rendition)
            assert segment == film.compute_reference(rendition, 1)
            assert f"00:00:01.000 --> 00:00:03.000\n{text}\n" in segment.decode()
        assert get_error_code(viewing.request_segment(1, "subtitles-1")) == "source_damaged"


def test_prepared_film_has_its_subtitles_without_a_swarm(environment, host, tmp_path):
    files = {
        "film.mkv": make_sample_film(tmp_path / "film.mkv", 6, "128x72").path.read_bytes(),
        "film.srt": format_srt(4, 5, "text").encode(),
    }
    with seed_release(environment, "release", files) as release:
        film_id = host.add_film(release.torrent_path)
        host.call_api("POST", f"/v1/films/{film_id}/prepare", json={})
        wait_until(lambda: sum("subtitles-0" in path.parts for path in host.list_segment_files()) == 3, "subtitles")
        release.seeder.kill()
    assert b"text" in host.open_viewing(film_id, 4).fetch_segment(2, "subtitles-0")


def test_picture_does_not_wait_for_a_cue_that_began_before_the_seek(environment, host, tmp_path):
    (tmp_path / "cues.srt").write_text(format_srt(15, 45, "Long cue"))
    picture = make_sample_film(tmp_path / "picture.mkv", 60, "640x360").path
    run_command("mkvmerge", "-q", "-o", tmp_path / "film.mkv", picture, tmp_path / "cues.srt")
    film = Film(tmp_path / "film.mkv", "x264")
    content = film.path.read_bytes()
    assert content.index(b"Long cue") > PIECE_SIZE
    with seed_release(environment, "release", {"film.mkv": content}) as release:

        def restart_seeder(seeded_content):
            release.seeder.kill()
            (release.directory / "film.mkv").write_bytes(seeded_content)
            release.seeder.log_path.unlink()
            release.seeder.start()

        # The seeder lacks the piece that holds the cue.
        restart_seeder(content.replace(b"Long cue", b"Lost cue"))
        film_id = host.add_film(release.torrent_path)
        viewing = host.open_viewing(film_id, 40)
        for rendition in ("360p", "audio-0"):
            assert viewing.fetch_segment(20, rendition) == film.compute_reference(rendition, 20)
        assert viewing.request_segment(20, "subtitles-0").status_code == 503
        assert viewing.fetch_segment(21) == film.compute_reference("360p", 21)

        link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "rendition": "360p", "plain": True})
        response = send_request("GET", link["playlist_url"].replace("master.m3u8", "subtitles-0/20.vtt"))
        assert response.url.endswith("/gap.vtt") and response.text.startswith("WEBVTT")

        restart_seeder(content)
        segment = viewing.fetch_segment(20, "subtitles-0")
        assert b"Long cue" in segment and segment == film.compute_reference("subtitles-0", 20)
    assert len(host.list_encoders()) == 1


def test_piece_of_an_earlier_cue_follows_the_next_piece_of_the_picture(environment, host, tmp_path):
    piece_size = 2 << 20
    rate_options = f"-b:v {piece_size} -maxrate {piece_size} -bufsize 400k -x264-params nal-hrd=cbr:scenecut=0"
    (tmp_path / "cues.srt").write_text("1\n00:01:23,000 --> 00:01:35,000\nLong cue\n")
    inputs = f"-v error -f lavfi -i testsrc2=s=128x72:r=24:d=180 -i {tmp_path}/cues.srt -max_interleave_delta 0"
    run_command("ffmpeg", *f"{inputs} -c:v libx264 -g 48 {rate_options} -c:s srt".split(), tmp_path / "film.mkv")
    swarm = environment.start_swarm(tmp_path / "film.mkv", throughput_ratio=2, piece_bytes=piece_size)
    viewing = host.open_viewing(host.add_film(swarm.torrent_path), 92)
    viewing.fetch_segment(46)
    viewing.send_statement(state="playing")
    assert b"Long cue" in viewing.fetch_segment(46, "subtitles-0")

    # A piece holds 8 s and takes 4 s. The picture needs its next piece for segment 47, and its third for segment 55.
    saved = [(event["rendition"], event["index"]) for event in host.list_events("segment_saved")]
    earlier = saved[: saved.index(("subtitles-0", 46))]
    assert ("360p", 47) in earlier and ("360p", 55) not in earlier


def test_picture_that_is_due_soon_precedes_the_fonts(environment, host, tmp_path):
    picture = make_sample_film(tmp_path / "picture.mkv", 90, "640x360").path
    font = b"OTTO" + bytes(picture.stat().st_size)
    (tmp_path / "font.otf").write_bytes(font)
    (tmp_path / "cues.srt").write_text(format_srt(1, 3, "Hello"))
    run_command("ffmpeg", "-v", "error", "-i", tmp_path / "cues.srt", tmp_path / "cues.ass")
    path = tmp_path / "film.mkv"
    run_command("mkvmerge", "-q", "-o", path, picture, tmp_path / "cues.ass", "--attach-file", tmp_path / "font.otf")
    swarm = environment.start_swarm(path, duration_s=90, throughput_ratio=3, piece_bytes=1 << 19)
    viewing = host.open_viewing(host.add_film(swarm.torrent_path), 40, "source")
    viewing.fetch_segment(20)
    viewing.send_statement(state="playing")

    wait_until(lambda: viewing.request_path("fonts").content[4:] == font, "the fonts")

    times = {(event["rendition"], event["index"]): event["time"] for event in host.list_events("segment_saved")}
    # The 16 s up to segment 28 are less than a fifth of the fonts' size.
    assert times["source", 28] < (times["source", 20] + times["fonts", -1]) / 2


def test_closed_captions_in_the_video_are_a_track_of_viewings_and_links(environment, host, tmp_path):
    # A pop-on caption, of which each frame carries two bytes with odd parity. Frame 75 shows it.
    commands = b"\x14\x20\x14\x70Hello!".ljust(150, b"\0") + b"\x14\x2f"
    data = bytes(byte | (0 if byte.bit_count() % 2 else 0x80) for byte in commands.ljust(400, b"\0"))
    first_slice = b"\0\0\1\1"
    source = "-v error -f lavfi -i testsrc2=s=128x72:r=25:d=8 -f mpeg2video -"
    stream, *pictures = run_command("ffmpeg", *source.split()).split(first_slice)
    for index, picture in enumerate(pictures):
        stream += b"\0\0\1\xb2GA94\3\x41\xff\xfc" + data[2 * index : 2 * index + 2] + b"\xff" + first_slice + picture
    (tmp_path / "film.m2v").write_bytes(stream)
    run_command("ffmpeg", "-v", "error", "-i", tmp_path / "film.m2v", "-c:v", "libx264", tmp_path / "film.mkv")
    film_id = host.add_film(environment.start_swarm(tmp_path / "film.mkv", throughput_ratio=50).torrent_path)

    viewing = host.open_viewing(film_id, 4)
    viewing.fetch_segment(2)
    assert b"00:00:04.000 --> 00:00:06.000\nHello!" in viewing.fetch_segment(2, "subtitles-cc1")
    link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "rendition": "360p", "plain": True})
    assert 'NAME="Closed captions (SDH)"' in send_request("GET", link["playlist_url"]).text

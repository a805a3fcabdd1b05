"""A kept film is scanned once, and moves only if its sampled index was wrong."""

import re
import shutil
import time
from urllib.parse import urljoin

import pytest

from harness import Film, make_sample_film, run_command, send_request, wait_until
from test_plain_links import decode_frames, make_film_with_false_keyframes

CONFIG = {"encoder.backend": "x264", "encoder.scan_delay_s": 0.5}


def get_film(host, film_id):
    return host.call_api("GET", f"/v1/films/{film_id}")


def wait_for_index_state(host, film_id, state):
    wait_until(lambda: get_film(host, film_id)["index_state"] == state, f"index_state {state}")
    return get_film(host, film_id)


@pytest.fixture(scope="module")
def sparse_track_film(tmp_path_factory):
    """A DVD whose only sound, at 43 s, lies between the samples of indexing."""
    path = tmp_path_factory.mktemp("dvd") / "film.vob"
    inputs = "-copyts -f lavfi -i testsrc2=s=128x72:r=25:d=80 -itsoffset 43 -f lavfi -i sine=r=48000:d=0.7"
    video = "-c:v mpeg2video -b:v 8M -minrate 8M -maxrate 8M -bufsize 1800k"
    run_command("ffmpeg", *f"-v error {inputs} {video} -c:a ac3 -b:a 448k -max_interleave_delta 0 -f dvd".split(), path)
    return Film(path, "x264")


def test_right_index_is_confirmed_without_a_move(environment, tmp_path):
    film = make_sample_film(tmp_path / "film.mkv", 12, "320x180")
    host = environment.start_host(CONFIG)
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=1000).torrent_path)
    viewing = host.open_viewing(film_id, 0, "source")

    description = wait_for_index_state(host, film_id, "confirmed")

    assert viewing.fetch_segment(0) == film.compute_reference("source", 0)
    bit_count = 8 * sum(len(film.compute_reference("source", index)) for index in range(description["segment_count"]))
    (source,) = (rendition for rendition in description["renditions"] if rendition["id"] == "source")
    assert source["bits_per_second"] == pytest.approx(bit_count / description["duration_s"], rel=0.03)
    host.stop()
    host.start()
    time.sleep(4 * CONFIG["encoder.scan_delay_s"])
    assert len(host.list_events("film_scanned")) == 1 and not host.list_events("film_moved")


def test_film_moves_to_its_corrected_index_when_its_viewer_has_left(environment, sparse_track_film):
    host = environment.start_host(CONFIG | {"encoder.scan_delay_s": 3600})
    swarm = environment.start_swarm(sparse_track_film.path, throughput_ratio=1000)
    film_id = host.add_film(swarm.torrent_path)
    assert get_film(host, film_id)["tracks"] == []
    link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "rendition": "360p", "plain": True})
    host.stop()
    host.config["encoder.scan_delay_s"] = 5
    host.start()
    viewing = host.open_viewing(film_id, 42)

    def has_corrected_index():
        viewing.send_statement(state="paused")
        return len(host.list_events("film_indexed")) == 2

    wait_until(has_corrected_index, "the corrected index")
    time.sleep(2)
    assert get_film(host, film_id)["index_state"] == "sampled"
    assert viewing.fetch_segment(21) == sparse_track_film.compute_reference("360p", 21)
    viewing.close()

    assert [track["id"] for track in wait_for_index_state(host, film_id, "corrected")["tracks"]] == ["audio-0"]
    expected = sparse_track_film.compute_reference("audio-0", 21, is_scanned=True)
    assert host.open_viewing(film_id, 42).fetch_segment(21, "audio-0") == expected
    assert "audio-0" in send_request("GET", link["playlist_url"]).text

    # A lost index is made again with its corrections, and without another scan.
    host.stop()
    shutil.rmtree(host.data_directory / "segments")
    host.start()
    assert host.open_viewing(film_id, 42).fetch_segment(21, "audio-0") == expected
    assert len(host.list_events("film_scanned")) == 1


def test_one_host_of_a_fleet_scans_and_all_serve_the_corrected_index(environment, sparse_track_film):
    cluster = environment.start_cluster(3, CONFIG)
    film_id = cluster.add_film(environment.start_swarm(sparse_track_film.path, throughput_ratio=1000).torrent_path)
    expected = sparse_track_film.compute_reference("audio-0", 21, is_scanned=True)
    for host in cluster.hosts:
        wait_for_index_state(host, film_id, "corrected")
        assert host.open_viewing(film_id, 42).fetch_segment(21, "audio-0") == expected
    assert sum(len(host.list_events("film_scanned")) for host in cluster.hosts) == 1


def make_late_caption_film(directory):
    """Write 60 s of H.264 with one CC2 caption at 30 s, which only the scan finds."""
    commands = (bytes(1500) + b"\x1c\x20\x1c\x20\x1c\x70Hola\x1c\x2f").ljust(3000, b"\0")
    data = bytes(byte | (0 if byte.bit_count() % 2 else 0x80) for byte in commands)
    first_slice = b"\0\0\1\1"
    source = "-v error -f lavfi -i testsrc2=s=128x72:r=25:d=60 -f mpeg2video -"
    stream, *pictures = run_command("ffmpeg", *source.split()).split(first_slice)
    for index, picture in enumerate(pictures):
        stream += b"\0\0\1\xb2GA94\3\x41\xff\xfc" + data[2 * index : 2 * index + 2] + b"\xff" + first_slice + picture
    (directory / "film.m2v").write_bytes(stream)
    options = "-f lavfi -i sine=d=60 -c:v libx264 -preset veryfast -g 50".split()
    run_command("ffmpeg", "-v", "error", "-i", directory / "film.m2v", *options, directory / "film.mkv")
    return Film(directory / "film.mkv", "x264")


def list_playlist_urls(url):
    lines = send_request("GET", url).text.splitlines()
    return [urljoin(url, line) for line in lines if line and not line.startswith("#")]


def open_link_before_correction(environment, film):
    """Return the segment URLs that a 360p link listed before the scan corrected the index of film."""
    host = environment.start_host(CONFIG | {"encoder.scan_delay_s": 3600})
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=1000).torrent_path)
    link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "rendition": "360p", "plain": True})
    segment_urls = list_playlist_urls(list_playlist_urls(link["playlist_url"])[0])
    assert send_request("GET", segment_urls[0]).status_code == 200
    # The restart drops the link's playhead, as a pause of 60 s does.
    host.stop()
    host.config |= CONFIG
    host.start()
    wait_for_index_state(host, film_id, "corrected")
    return segment_urls


def test_paused_link_continues_after_a_correction_that_adds_a_track(environment, tmp_path):
    film = make_late_caption_film(tmp_path)
    segment_urls = open_link_before_correction(environment, film)
    for index in (1, 20):
        response = send_request("GET", segment_urls[index])
        assert response.status_code == 200, response.text
        assert response.content == film.compute_reference("360p", index)


def test_paused_link_plays_every_frame_after_a_correction_that_changes_the_timeline(environment, tmp_path):
    source_frames = make_film_with_false_keyframes(tmp_path / "film.mp4")
    host = environment.start_host(CONFIG | {"encoder.scan_delay_s": 3600})
    film_id = host.add_film(environment.start_swarm(tmp_path / "film.mp4", throughput_ratio=1000).torrent_path)
    link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "plain": True})["playlist_url"]
    urls = {rendition: urljoin(link, f"{rendition}/index.m3u8") for rendition in ("360p", "source", "audio-0")}
    playlists = {rendition: send_request("GET", url).text for rendition, url in urls.items()}
    host.stop()
    host.config |= CONFIG
    host.start()
    wait_for_index_state(host, film_id, "corrected")

    def decode_playlist(rendition, playlist):
        path = tmp_path / "saved.m3u8"
        path.write_text(re.sub(r"[\w-]+\.(m4s|mp4)", lambda name: urljoin(urls[rendition], name[0]), playlist))
        options = "-fps_mode passthrough -f framecrc -".split()
        output = run_command("ffmpeg", "-v", "error", "-protocol_whitelist", "file,http,tcp", "-i", path, *options)
        return [line.split(",")[5] for line in output.decode().splitlines() if line.startswith("0,")]

    assert decode_playlist("source", playlists["source"]) == source_frames
    # The index from before the correction is made again if it has been lost.
    host.stop()
    shutil.rmtree(host.data_directory / "segments")
    host.start()
    assert decode_playlist("source", playlists["source"]) == source_frames
    for rendition in ("360p", "audio-0"):
        corrected = send_request("GET", urls[rendition])
        assert corrected.text != playlists[rendition]
        frames = decode_playlist(rendition, playlists[rendition])
        urls[rendition] = corrected.url
        assert frames == decode_playlist(rendition, corrected.text) and len(frames) >= len(source_frames)


def test_span_of_a_transcode_decodes_with_another_init_segment(environment, tmp_path):
    film = make_sample_film(tmp_path / "film.mkv", 6, "854x480")
    host = environment.start_host(CONFIG)
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=1000).torrent_path)
    link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "plain": True})["playlist_url"]

    def decode_files(*names):
        (tmp_path / "a.mp4").write_bytes(b"".join(send_request("GET", urljoin(link, name)).content for name in names))
        return decode_frames(tmp_path / "a.mp4")

    expected = decode_files("360p/init.mp4", "360p/1.m4s", "360p/2.m4s")
    assert expected and decode_files("480p/init.mp4", "360p/span-1-2.m4s") == expected

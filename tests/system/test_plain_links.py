"""Stock players play and seek through a plain link, on a host with one encoder and nothing saved."""

import array
import json
import os
import re
import select
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import IncompleteRead
from tempfile import TemporaryDirectory
from urllib.parse import urljoin, urlsplit

import psutil
import pytest

from harness import make_sample_film, run_command, send_request, wait_until
from harness.commands import get_output, run_on_host
from harness.http import open_unread_response
from harness.releases import seed_release
from harness.service_manager import SupervisedHost

DURATION_S = 101
FRAME_RATE = 24
SEEK_TARGET_S = 90


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    return make_sample_film(tmp_path_factory.mktemp("film") / "small.mkv", DURATION_S, "128x72")


@pytest.fixture(scope="module")
def large_film(tmp_path_factory):
    """Indexing does not download this one whole."""
    return make_sample_film(tmp_path_factory.mktemp("film") / "large.mkv", DURATION_S, "640x360")


@pytest.fixture
def host(environment):
    return environment.start_host({"encoder.backend": "x264", "encoder.budget": 1})


@pytest.fixture
def swarm(environment, film):
    return environment.start_swarm(film.path)


def open_link(host, film_id, rendition="360p"):
    return host.call_api(
        "POST", "/v1/viewings", "viewer", json={"film_id": film_id, "rendition": rendition, "plain": True}
    )["playlist_url"]


def decode_frames(source, *input_options):
    """Return the checksum of each video frame."""
    output_options = "-map 0:v -map 0:a? -fps_mode passthrough -f framecrc -".split()
    output = run_command("ffmpeg", "-v", "error", *input_options, "-i", source, *output_options)
    return [line.split(",")[5] for line in output.decode().splitlines() if line.startswith("0,")]


def play_with_ffmpeg(link, start_s, _directory):
    return decode_frames(link, *(["-ss", str(start_s)] if start_s else []))


def play_with_mpv(link, start_s, directory):
    options = "--no-config --no-ytdl --msg-level=all=error --ovc=rawvideo --oac=pcm_s16le".split()
    options += [f"--start={start_s}"] if start_s else []
    run_command("mpv", *options, f"--o={directory}/played.nut", link)
    return decode_frames(directory / "played.nut")


def run_vlc(link, start_s, *output_options):
    # VLC refuses to run as root.
    launcher = "setpriv --reuid nobody --regid nogroup --clear-groups --reset-env".split() if os.getuid() == 0 else []
    options = f"-q -I dummy --aout dummy --no-dbus --ignore-config --play-and-exit --start-time {start_s}".split()
    return run_command(*launcher, "vlc", *options, *output_options, link)


def play_with_vlc(link, start_s, directory):
    output = "#es{access=file,mux=raw,dst-video=-,dst-audio=/dev/null}"
    (directory / "played.h264").write_bytes(run_vlc(link, start_s, "--sout", output))
    return decode_frames(directory / "played.h264")


PLAYERS = [play_with_ffmpeg, play_with_mpv, play_with_vlc]


def decode_saved_frames(host, film_id, directory):
    viewing = host.open_viewing(film_id)
    segments = map(viewing.fetch_segment, range((DURATION_S + 1) // 2))
    (directory / "saved.mp4").write_bytes(viewing.request_path("360p/init.mp4").content + b"".join(segments))
    return decode_frames(directory / "saved.mp4")


@pytest.mark.parametrize("play", PLAYERS)
def test_player_seeks_and_plays_without_losing_a_frame(host, film_id, tmp_path, play):
    link = open_link(host, film_id)
    frames_after_seek = play(link, SEEK_TARGET_S, tmp_path)
    assert not host.list_events("segment_saved", index=40), "the player read through instead of seeking"
    all_frames = play(link, 0, tmp_path)

    indexes = [event["index"] for event in host.list_events("segment_begun", rendition="360p")]
    assert sum(later - earlier not in (0, 1) for earlier, later in zip(indexes, indexes[1:])) <= 5, indexes
    assert len(all_frames) == DURATION_S * FRAME_RATE
    assert all_frames == decode_saved_frames(host, film_id, tmp_path)
    assert frames_after_seek == all_frames[SEEK_TARGET_S * FRAME_RATE :]


def list_frames(source, *input_options):
    """Return the presentation time in seconds and the checksum of each video frame."""
    output_options = "-copyts -map 0:v -map 0:a -fps_mode passthrough -enc_time_base:v 1:1000 -f framecrc -".split()
    output = run_command("ffmpeg", "-v", "error", *input_options, "-i", source, *output_options)
    rows = [line.split(",") for line in output.decode().splitlines() if line.startswith("0,")]
    return [(int(row[2]) / 1000, row[5]) for row in rows]


def measure_tone_s(source):
    """Return the total duration of the windows of 10 ms in which the sine, of amplitude 4096, is audible."""
    output = run_command("ffmpeg", "-v", "error", "-i", source, *"-vn -ac 1 -ar 8000 -f s16le -".split())
    samples = array.array("h", output)
    return sum(max(samples[offset : offset + 80]) > 2000 for offset in range(0, len(samples), 80)) / 100


@pytest.mark.parametrize(
    "options",
    [
        "-bf 3",
        "-bf 0",
        "-vf select='lt(t,3)+not(mod(n,4))' -fps_mode vfr",
        "-vf select='lt(t,2)+gt(t,6.5)' -fps_mode vfr",
    ],
)
def test_players_give_each_frame_and_all_sound_of_the_source(environment, host, tmp_path, options):
    path = tmp_path / "release.mp4"
    arguments = (
        "-v error -f lavfi -i testsrc2=size=128x72:rate=25 -f lavfi -i sine -t 14 -c:v libx264 -preset veryfast -g 999"
        f" -sc_threshold 0 -force_key_frames 0,1.4,7.2 -x264-params b-adapt=0 -pix_fmt yuv420p {options}"
    )
    run_command("ffmpeg", *arguments.split(), path)
    film_id = host.add_film(environment.start_swarm(path, throughput_ratio=50).torrent_path)
    link = open_link(host, film_id, "source")

    expected = list_frames(path)
    assert list_frames(link) == expected
    assert list_frames(link, "-user_agent", "Unknown/1") == expected
    assert list_frames(link, "-ss", "9") == [frame for frame in expected if frame[0] >= 9]
    for play in (play_with_mpv, play_with_vlc):
        assert play(link, 0, tmp_path) == [checksum for _, checksum in expected]

    output = "#transcode{acodec=s16l}:std{access=file,mux=wav,dst=-}"
    (tmp_path / "played.wav").write_bytes(run_vlc(link, 0, "--no-sout-video", "--sout", output))
    for sound in (link, tmp_path / "played.nut", tmp_path / "played.wav"):
        assert measure_tone_s(sound) == pytest.approx(measure_tone_s(path), abs=0.2), sound


def make_source_film(path, duration_s, options):
    inputs = f"-v error -f lavfi -i testsrc2=size=128x72:rate={FRAME_RATE} -f lavfi -i sine -t {duration_s}"
    run_command("ffmpeg", *f"{inputs} -c:v libx264 -preset veryfast -sc_threshold 0 -bf 0 {options}".split(), path)
    return path


@pytest.mark.parametrize("play", [play_with_ffmpeg, play_with_mpv])
def test_seek_to_a_false_keyframe_of_the_source_gives_the_right_frames(environment, host, tmp_path, play):
    path = make_source_film(tmp_path / "release.mp4", 24, "-g 999 -force_key_frames 0,3,6,9,15,18,21")
    expected = decode_frames(path)
    # The sync samples at 15 s and 18 s move to predicted frames.
    content = bytearray(path.read_bytes())
    struct.pack_into("!II", content, content.rindex(b"stss") + 28, 12 * FRAME_RATE + 1, 14 * FRAME_RATE + 1)
    path.write_bytes(content)
    film_id = host.add_film(environment.start_swarm(path, throughput_ratio=50).torrent_path)
    for start_s in (0, 13, 14):
        assert play(open_link(host, film_id, "source"), start_s, tmp_path) == expected[start_s * FRAME_RATE :], start_s

    # Only a seek gets the pre-roll, and a repeated request gets the same bytes.
    link = open_link(host, film_id, "source")
    urls = [send_request("GET", urljoin(link, f"source/interval-{n}.m4s")).url for n in (4, 5, 5, 0, 5, 5, 6)]
    assert [url.rpartition("interval-")[2] for url in urls] == [f"{name}.m4s" for name in "4 5 5 0 3-5 3-5 6".split()]


def test_short_segment_just_before_a_cold_seek_is_made(environment, host, tmp_path):
    path = tmp_path / "film.mkv"
    # With 25 fps and a keyframe every 5 s, three segments of each keyframe interval last 1 s.
    run_command(
        *"ffmpeg -v error -f lavfi -i testsrc2=s=160x90:r=25:d=60 -c:v libx264 -preset ultrafast -g 125".split(), path
    )
    body = {"film_id": host.add_film(environment.start_swarm(path).torrent_path), "plain": True, "rendition": "360p"}
    link = host.call_api("POST", "/v1/viewings", json=body | {"include_timeline": True})
    frame_counts = [count for interval in link["timeline"]["intervals"] for count in interval]
    index = frame_counts.index(25, len(frame_counts) // 2)
    for requested_index in (index + 1, index):
        url = f"{link['base_urls'][0]}/360p/{requested_index}.m4s"
        assert send_request("GET", url, allow_redirects=False).status_code == 200


def test_restart_in_a_keyframe_interval_costs_mpv_no_frame(environment, tmp_path):
    path = make_source_film(tmp_path / "release.mkv", 30, "-g 240 -qp 5 -vf noise=alls=30:allf=t")
    swarm = environment.start_swarm(path, throughput_ratio=3, piece_bytes=16 << 10)
    host = environment.start_process(SupervisedHost(tmp_path, "supervised", {"encoder.backend": "x264"}))
    link = open_link(host, host.add_film(swarm.torrent_path), "source")
    with ThreadPoolExecutor() as pool:
        frames = pool.submit(play_with_mpv, link, 0, tmp_path)
        host.wait_for_event("segment_saved", rendition="source", index=6)
        host.stop()
        host.start()
    assert frames.result() == decode_frames(path)


@pytest.mark.parametrize("play", PLAYERS)
def test_player_loses_no_frame_when_a_hold_times_out(environment, host, large_film, tmp_path, play):
    swarm = environment.start_swarm(large_film.path)
    film_id = host.add_film(swarm.torrent_path)
    swarm.pause()
    with ThreadPoolExecutor() as pool:
        frames = pool.submit(play, open_link(host, film_id), 50, tmp_path)
        wait_until(lambda: "hold_timeout" in host.send_request("GET", "/metrics").text, "a hold to time out")
        swarm.resume()
    assert len(frames.result()) == (DURATION_S - 50) * FRAME_RATE


@pytest.mark.parametrize("play", PLAYERS)
def test_player_loses_no_frame_in_a_wait_beyond_its_limit_of_redirects(environment, large_film, tmp_path, play):
    host = environment.start_host({"encoder.backend": "x264", "edge.hold_timeout_s": 0.5})
    swarm = environment.start_swarm(large_film.path)
    film_id = host.add_film(swarm.torrent_path)
    swarm.pause()

    def count_expired_holds():
        count = re.search(r'code="hold_timeout"} (\d+)', host.send_request("GET", "/metrics").text)
        return int(count[1]) if count else 0

    with ThreadPoolExecutor() as pool:
        frames = pool.submit(play, open_link(host, film_id), 70, tmp_path)
        wait_until(lambda: count_expired_holds() > 20, "20 holds to time out")
        swarm.resume()
    assert len(frames.result()) == (DURATION_S - 70) * FRAME_RATE


@pytest.mark.parametrize("play", PLAYERS)
def test_link_file_starts_at_its_position(host, film_id, tmp_path, play):
    arguments = ["link", film_id, "--position-s", str(SEEK_TARGET_S), "--rendition", "360p"]
    link_file = get_output(run_on_host(host, *arguments, "--m3u", role="viewer"))
    header, title, link = link_file.splitlines()
    assert (header, title) == ("#EXTM3U", f"#EXTINF:-1,{host.wait_until_indexed(film_id)['title']}")
    assert send_request("GET", link.replace("master.m3u8", "film.m3u")).text == link_file
    assert f"#EXT-X-START:TIME-OFFSET={SEEK_TARGET_S}.000" in send_request("GET", link).text
    assert len(play(link, 0, tmp_path)) == (DURATION_S - SEEK_TARGET_S) * FRAME_RATE
    start_s = 4
    if play is play_with_vlc:
        # VLC gets an .m3u file whose start-time overrides --start-time, and whose URL spans the whole film.
        link = send_request("GET", link, headers={"User-Agent": "VLC/3.0"}).text.splitlines()[-1]
        start_s += SEEK_TARGET_S
    assert len(play(link, start_s, tmp_path)) == (DURATION_S - SEEK_TARGET_S - 4) * FRAME_RATE


@pytest.mark.parametrize("play", PLAYERS)
@pytest.mark.parametrize("signal_number, max_lost_s", [(signal.SIGTERM, 0), (signal.SIGKILL, 2)])
def test_player_continues_after_a_restart_of_its_host(environment, swarm, tmp_path, play, signal_number, max_lost_s):
    host = environment.start_process(SupervisedHost(tmp_path, "supervised", {"encoder.backend": "x264"}))
    link = open_link(host, host.add_film(swarm.torrent_path))
    with ThreadPoolExecutor() as pool:
        frames = pool.submit(play, link, 0, tmp_path)
        host.wait_for_event("segment_saved", index=5)
        host.stop(signal_number)
        assert not host.list_events("segment_saved", index=DURATION_S // 2), "the film ended before the restart"
        # Without a listener, FFmpeg skips the rest of the film within this time.
        time.sleep(2)
        host.start()
    assert len(frames.result()) >= (DURATION_S - max_lost_s) * FRAME_RATE


def test_first_write_of_a_response_has_the_whole_fragment_header(environment, host, tmp_path):
    """A crash can follow any write, and libavformat ends the film if a body is cut short before its first sample."""
    # The segments before the noise are far below the mean size, so mpv gets them in small slices.
    path = make_source_film(
        tmp_path / "release.mkv", 20, "-g 240 -qp 5 -vf drawbox=t=fill,noise=alls=40:allf=t:enable='gt(t,9)'"
    )
    address = urlsplit(open_source_link(environment, host, path))
    for user_agent in ("libmpv", "Lavf/59"):
        for name in ("source/interval-0.m4s", "audio-0/1.m4s"):
            with socket.create_connection((address.hostname, address.port), timeout=60) as client:
                client.sendall(
                    f"GET {urljoin(address.path, name)} HTTP/1.1\r\nUser-Agent: {user_agent}\r\n\r\n".encode()
                )
                assert b"mdat" in client.recv(8192), (user_agent, name)


@pytest.fixture(scope="module")
def dense_film(tmp_path_factory):
    """Its two keyframe intervals exceed the sockets' buffers."""
    path = tmp_path_factory.mktemp("dense") / "dense.mkv"
    return make_source_film(path, 20, "-g 240 -qp 12 -vf noise=alls=30:allf=t")


def start_source_link(environment, path, config):
    host = environment.start_host({"encoder.backend": "x264"} | config)
    return host, open_link(
        host, host.add_film(environment.start_swarm(path, throughput_ratio=50).torrent_path), "source"
    )


def test_pause_beyond_the_timeouts_cuts_no_interval_short(environment, dense_film):
    _, link = start_source_link(environment, dense_film, {"http.idle_timeout_s": 1, "http.client_timeout_s": 1})
    url = urljoin(link, "source/interval-0.m4s")
    expected = send_request("GET", url, headers={"User-Agent": "Lavf/59"}).content
    responses = [open_unread_response(url, user_agent) for user_agent in ("libmpv", "Lavf/59")]
    # The timeout of a write also allows for a segment's transfer at 16 KiB/s.
    time.sleep(3 + len(expected) / 5 / (16 << 10))
    assert [response.read() for response in responses] == [expected] * 2


def test_stopping_host_finishes_an_interval_and_redirects_the_next(environment, dense_film):
    host, link = start_source_link(environment, dense_film, {})
    urls = [urljoin(link, f"source/interval-{number}.m4s") for number in (0, 1)]
    expected = [
        send_request("GET", urls[0], headers={"User-Agent": "VLC/3"}).content,
        send_request("GET", urls[1]).content,
    ]
    response = open_unread_response(urls[0], "VLC/3")
    with ThreadPoolExecutor() as pool:
        exit_code = pool.submit(host.stop)
        host.wait_for_event("drain_begun")
        time.sleep(4)
        next_response = pool.submit(send_request, "GET", urls[1], allow_redirects=False)
        assert send_request("GET", urljoin(link, "audio-0/0.m4s")).status_code == 200
        time.sleep(0.5)
        assert response.read() == expected[0]
        assert next_response.result().status_code == 307
        assert exit_code.result() == 0


def test_interval_honours_a_range_of_mpv(environment, dense_film):
    url = urljoin(start_source_link(environment, dense_film, {})[1], "source/interval-0.m4s")
    whole, part = (
        send_request("GET", url, headers={"User-Agent": "libmpv", "Range": f"bytes={byte_range}"})
        for byte_range in ("0-", "1000-1999")
    )
    assert (part.status_code, part.content) == (206, whole.content[1000:2000])


def test_ffmpeg_and_mpv_play_the_default_audio_track(environment, host, tmp_path):
    inputs = "-v error -f lavfi -i testsrc2=size=128x72 -f lavfi -i anullsrc=cl=mono -f lavfi -i sine -t 4"
    options = "-map 0 -map 1 -map 2 -c:a aac -pix_fmt yuv420p -disposition:a:0 comment -disposition:a:1 default"
    run_command("ffmpeg", *f"{inputs} {options}".split(), tmp_path / "release.mkv")
    link = open_link(host, host.add_film(environment.start_swarm(tmp_path / "release.mkv").torrent_path))
    play_with_mpv(link, 0, tmp_path)
    assert min(measure_tone_s(link), measure_tone_s(tmp_path / "played.nut")) > 3.5


def open_source_link(environment, host, path):
    return open_link(host, host.add_film(environment.start_swarm(path, throughput_ratio=50).torrent_path), "source")


def overwrite_with_zeros(path, begin_fraction, end_fraction):
    content = path.read_bytes()
    begin, end = int(len(content) * begin_fraction), int(len(content) * end_fraction)
    path.write_bytes(content[:begin] + bytes(end - begin) + content[end:])


@pytest.mark.parametrize("video_duration_s", [7, 13])
@pytest.mark.parametrize(
    "codec", ["libx264", "libx265 -x265-params log-level=none", "libvpx-vp9 -cpu-used 8", "libaom-av1 -cpu-used 8"]
)
def test_sound_continues_after_the_last_frame(environment, host, tmp_path, codec, video_duration_s):
    path = tmp_path / "release.mkv"
    inputs = f"-f lavfi -i testsrc2=size=128x72:rate=12:duration={video_duration_s} -f lavfi -i sine=duration=14"
    run_command("ffmpeg", *f"-v error {inputs} -c:v {codec} -g 48 -c:a aac".split(), path)
    link = open_source_link(environment, host, path)

    output = "-map 0:v -fps_mode passthrough -c:v rawvideo -map 0:a -c:a pcm_s16le".split()
    run_command("ffmpeg", "-v", "error", "-i", link, *output, tmp_path / "ffmpeg.nut")
    assert decode_frames(tmp_path / "ffmpeg.nut") == decode_frames(path)
    assert play_with_mpv(link, 0, tmp_path) == decode_frames(path)
    for name in ("ffmpeg.nut", "played.nut"):
        assert measure_tone_s(tmp_path / name) == pytest.approx(14, abs=0.2), name


@pytest.mark.parametrize("play", PLAYERS)
def test_player_continues_after_keyframe_intervals_without_frames(environment, host, tmp_path, play):
    path = make_source_film(tmp_path / "release.mkv", 30, "-g 48 -c:a flac")
    expected = decode_frames(path)[-10 * FRAME_RATE :]
    overwrite_with_zeros(path, 0.3, 0.5)
    assert play(open_source_link(environment, host, path), 0, tmp_path)[-len(expected) :] == expected


def test_vlc_has_sound_after_a_hole_in_an_audio_file(environment, host, tmp_path):
    paths = [make_source_film(tmp_path / "Film.mkv", 24, "-g 48 -an"), tmp_path / "Film.de.ac3"]
    run_command("ffmpeg", *"-v error -f lavfi -i sine=duration=24:sample_rate=48000".split(), paths[1])
    overwrite_with_zeros(paths[1], 1 / 6, 1 / 2)
    with seed_release(environment, "release", {path.name: path.read_bytes() for path in paths}) as release:
        link = open_link(host, host.add_film(release.torrent_path), "source")
        output = "#transcode{acodec=s16l}:std{access=file,mux=wav,dst=-}"
        (tmp_path / "played.wav").write_bytes(run_vlc(link, 0, "--no-sout-video", "--sout", output))
    assert measure_tone_s(tmp_path / "played.wav") == pytest.approx(16, abs=0.3)


@pytest.mark.parametrize("play", PLAYERS)
def test_picture_continues_after_the_end_of_a_truncated_audio_file(environment, host, tmp_path, play):
    path, audio_path = make_source_film(tmp_path / "Film.mkv", 24, "-g 48 -an"), tmp_path / "Film.de.mka"
    run_command("ffmpeg", *"-v error -f lavfi -i sine=duration=24:sample_rate=48000 -c:a aac".split(), audio_path)
    audio = audio_path.read_bytes()
    files = {path.name: path.read_bytes(), audio_path.name: audio[: len(audio) // 2]}
    with seed_release(environment, "release", files) as release:
        link = open_link(host, host.add_film(release.torrent_path), "source")
        assert play(link, 0, tmp_path) == decode_frames(path)
        sound = run_command("ffmpeg", "-v", "error", "-xerror", "-i", link, *"-vn -ac 1 -ar 8000 -f u8 -".split())
    assert len(sound) / 8000 == pytest.approx(24, abs=0.1)


ALL_TRACKS = pytest.param(
    "", marks=pytest.mark.xfail(strict=True, reason="a request does not tell a probe of a track from its playback")
)


@pytest.mark.parametrize("query", [ALL_TRACKS, "&audio=audio-0"])
def test_dub_that_the_swarm_lacks_does_not_block_the_start(environment, host, tmp_path, query):
    path, dub_path = make_source_film(tmp_path / "Film.mkv", 120, "-g 48 -c:a mp2"), tmp_path / "Film.de.mka"
    run_command("ffmpeg", *"-v error -f lavfi -i anoisesrc=d=120:r=48000 -c:a ac3 -b:a 640k".split(), dub_path)
    with seed_release(environment, "release", {each.name: each.read_bytes() for each in (path, dub_path)}) as release:
        release.seeder.kill()
        overwrite_with_zeros(release.directory / dub_path.name, 61 / 120, 63 / 120)
        release.seeder.log_path.unlink()
        release.seeder.start()
        link = open_link(host, host.add_film(release.torrent_path), "source")
        assert "audio-1" in send_request("GET", link).text
        command = [
            "ffmpeg",
            "-nostdin",
            "-v",
            "error",
            "-i",
            link + "?start_ms=62100" + query,
            *"-frames:v 1 -f null -".split(),
        ]
        subprocess.run(command, check=True, timeout=25)


def test_sound_begins_with_the_picture_after_a_keyframe_seek(environment, host, tmp_path):
    link = open_source_link(environment, host, make_source_film(tmp_path / "release.mp4", 40, "-g 240"))
    options = "-v error -user_agent libmpv -read_intervals 28 -show_entries packet=codec_type,pts_time -of json".split()
    packets = json.loads(run_command("ffprobe", *options, link))["packets"]
    first_times_s = {packet["codec_type"]: float(packet["pts_time"]) for packet in reversed(packets)}
    assert first_times_s == pytest.approx({"video": 20, "audio": 20}, abs=0.03)


def test_audio_preroll_replaces_only_its_damaged_segments(environment, host, tmp_path):
    paths = [make_source_film(tmp_path / "Film.mkv", 30, "-g 240 -an"), tmp_path / "Film.de.ac3"]
    run_command("ffmpeg", *"-v error -f lavfi -i sine=duration=30:sample_rate=48000".split(), paths[1])
    overwrite_with_zeros(paths[1], 7 / 30, 14 / 30)
    with seed_release(environment, "release", {path.name: path.read_bytes() for path in paths}) as release:
        body = {"film_id": host.add_film(release.torrent_path), "plain": True, "rendition": "source"}
        link = host.call_api("POST", "/v1/viewings", json=body | {"include_timeline": True})
        first_count, second_count, _ = map(len, link["timeline"]["intervals"])
        indexes, url = range(first_count, first_count + second_count), f"{link['base_urls'][0]}/audio-0"
        parts = [send_request("GET", f"{url}/{index}.m4s") for index in indexes]
        assert "gap.m4s" in parts[0].url and "gap.m4s" not in parts[-1].url
        for user_agent in ("libmpv", "Lavf/59"):
            response = send_request("GET", f"{url}/interval-to-{indexes[-1]}.m4s", headers={"User-Agent": user_agent})
            assert response.content == b"".join(part.content for part in parts)


def make_film_with_false_keyframes(path, options=""):
    """Return its frames. The sync samples at 6 s and 15 s are predicted frames."""
    make_source_film(path, 24, f"-g 999 -force_key_frames 0,7,12,16,21 -vf noise=alls=30:allf=t -qp 9 {options}")
    frames = decode_frames(path)
    content = bytearray(path.read_bytes())
    for entry, time_s in ((1, 6), (3, 15)):
        struct.pack_into("!I", content, content.rindex(b"stss") + 12 + 4 * entry, time_s * FRAME_RATE + 1)
    path.write_bytes(content)
    return frames


@pytest.mark.parametrize("options", ["", "-an"])
@pytest.mark.parametrize("play", [play_with_ffmpeg, play_with_mpv])
def test_false_keyframe_is_right_in_the_next_interval_and_at_the_start(environment, host, tmp_path, play, options):
    expected = make_film_with_false_keyframes(tmp_path / "release.mp4", options)
    film_id = host.add_film(environment.start_swarm(tmp_path / "release.mp4", throughput_ratio=50).torrent_path)
    for start_s in (0, 6):
        assert play(open_link(host, film_id, "source"), start_s, tmp_path) == expected[start_s * FRAME_RATE :], start_s
    assert play(open_link(host, film_id, "source") + "?start_ms=15000", 0, tmp_path) == expected[15 * FRAME_RATE :]


def test_first_request_after_the_master_playlist_gets_a_preroll(environment, host, tmp_path):
    make_film_with_false_keyframes(tmp_path / "release.mp4")
    link = open_source_link(environment, host, tmp_path / "release.mp4")
    send_request("GET", link)
    assert send_request("GET", urljoin(link, "source/interval-3.m4s")).url.endswith("/interval-2-3.m4s")


@pytest.mark.parametrize("play", [play_with_ffmpeg, play_with_mpv])
def test_crash_in_a_keyframe_interval_costs_at_most_the_segment_in_transit(environment, tmp_path, play):
    path = make_source_film(tmp_path / "release.mkv", 60, "-g 480 -bf 3 -qp 5 -vf noise=alls=30:allf=t")
    swarm = environment.start_swarm(path, throughput_ratio=4, piece_bytes=16 << 10)
    host = environment.start_process(SupervisedHost(tmp_path, "supervised", {"encoder.backend": "x264"}))
    link = open_link(host, host.add_film(swarm.torrent_path), "source")
    with ThreadPoolExecutor() as pool:
        played = pool.submit(play, link, 0, tmp_path)
        host.wait_for_event("segment_saved", rendition="source", index=13)
        swarm.pause()
        time.sleep(1)
        host.stop(signal.SIGKILL)
        assert not host.list_events("segment_saved", index=18), "the interval ended before the crash"
        host.start()
        swarm.resume()
    expected, frames = decode_frames(path), played.result()
    assert len(set(expected) - set(frames)) <= 2 * FRAME_RATE
    # The frame that was cut short is concealed, and so are the B-frames before it.
    assert len(set(frames) - set(expected)) <= 4
    assert [frame for frame in frames if frame in expected] == [frame for frame in expected if frame in frames]


@pytest.fixture(scope="module")
def long_interval_film(tmp_path_factory):
    """Its first keyframe interval lasts 20 s, and its second 4 s."""
    path = tmp_path_factory.mktemp("long") / "release.mkv"
    return make_source_film(path, 24, "-g 480 -qp 5 -vf noise=alls=30:allf=t")


@pytest.fixture
def supervised_host(environment, tmp_path):
    config = {"encoder.backend": "x264", "edge.drain_timeout_s": 1}
    return environment.start_process(SupervisedHost(tmp_path, "supervised", config))


def test_restarts_during_a_pause_cut_no_response_short(environment, supervised_host, long_interval_film):
    link = open_source_link(environment, supervised_host, long_interval_film)
    names = {"Lavf/59": "interval-0", "libmpv": "interval-0", "VLC/3": "interval-1", "Kodi/20": "3"}
    urls = {user_agent: urljoin(link, f"source/{name}.m4s") for user_agent, name in names.items()}
    expected = [
        send_request("GET", url, headers={"User-Agent": user_agent}).content for user_agent, url in urls.items()
    ]
    responses = [open_unread_response(url, user_agent) for user_agent, url in urls.items()]
    supervised_host.restart()
    prefixes = [response.read(20_000) for response in responses]
    supervised_host.restart()
    assert [prefix + response.read() for prefix, response in zip(prefixes, responses)] == expected
    assert not send_request("GET", urls["VLC/3"], headers={"User-Agent": "Lavf/59"}).history


def test_revocation_ends_a_response_that_began_before_a_restart(environment, supervised_host, long_interval_film):
    link = open_source_link(environment, supervised_host, long_interval_film)
    response = open_unread_response(urljoin(link, "source/interval-0.m4s"), "VLC/3")
    supervised_host.restart()
    assert len(response.read(400_000)) == 400_000
    assert send_request("DELETE", link.rpartition("/")[0]).ok
    resets = select.poll()
    resets.register(response, select.POLLHUP)
    wait_until(lambda: resets.poll(0), "the connection to be reset")


def test_connection_stays_open_while_the_kernel_has_the_end_of_a_response(environment, dense_film):
    """The kernel would discard those bytes a few minutes after a close."""
    host, link = start_source_link(environment, dense_film, {"http.idle_timeout_s": 0.5})
    url = urljoin(link, "source/0.m4s")
    # The range fits the host's socket buffer, but not the client's.
    response = open_unread_response(url, "libmpv", Range="bytes=0-59999")
    time.sleep(2)
    with socket.socket(fileno=os.dup(response.fileno())) as client:
        assert client.getsockname() in [entry.raddr for entry in psutil.Process(host.pid).connections("tcp")]
    assert response.read() == send_request("GET", url).content[:60_000]


def test_crash_during_a_pause_resumes_the_interval(environment, supervised_host, long_interval_film, tmp_path):
    link = open_source_link(environment, supervised_host, long_interval_film)
    init_segment = send_request("GET", urljoin(link, "source/init.mp4")).content
    response = open_unread_response(urljoin(link, "source/interval-0.m4s"), "Lavf/59")
    response.peek(1)
    supervised_host.kill()
    supervised_host.start()
    with pytest.raises((IncompleteRead, ConnectionResetError)):
        response.read()

    rest = send_request("GET", urljoin(link, "source/interval-1.m4s"), headers={"User-Agent": "Lavf/59"})
    (tmp_path / "rest.mp4").write_bytes(init_segment + rest.content)
    expected, frames = decode_frames(long_interval_film), decode_frames(tmp_path / "rest.mp4")
    assert frames == expected[-len(frames) :]
    # The segment in transit, and those that the sockets had buffered.
    assert len(expected) - len(frames) <= 6 * FRAME_RATE


def test_seek_to_the_next_interval_gets_a_preroll_if_the_audio_reveals_it(environment, host, tmp_path):
    make_film_with_false_keyframes(tmp_path / "release.mp4")
    film_id = host.add_film(environment.start_swarm(tmp_path / "release.mp4", throughput_ratio=50).torrent_path)
    # Interval 2 has the segments 10 to 12.
    for audio_indexes, expected_name in (([11, 12, 13], "interval-3.m4s"), ([13], "interval-2-3.m4s")):
        link = open_link(host, film_id, "source")
        names = [
            "source/interval-2",
            "audio-0/10",
            *(f"audio-0/{index}" for index in audio_indexes),
            "source/interval-3",
        ]
        urls = [
            send_request("GET", urljoin(link, f"{name}.m4s"), headers={"User-Agent": "VLC/3"}).url for name in names
        ]
        assert urls[-1].endswith(expected_name)


@pytest.mark.parametrize("is_saved", [True, False])
def test_vlc_starts_at_a_false_keyframe_with_the_right_frames(environment, host, tmp_path, is_saved):
    expected = make_film_with_false_keyframes(tmp_path / "release.mp4")[15 * FRAME_RATE :]
    link = open_source_link(environment, host, tmp_path / "release.mp4")
    if is_saved:
        assert send_request("GET", urljoin(link, "source/13.m4s")).ok
    assert play_with_vlc(link + "?start_ms=15000", 0, tmp_path)[-len(expected) :] == expected


@pytest.mark.xfail(strict=False, reason="VLC drops a pre-roll before its start time as late")
def test_vlc_shows_only_right_frames_from_a_start_time_at_a_false_keyframe(environment, host, tmp_path):
    expected = make_film_with_false_keyframes(tmp_path / "release.mp4")
    link = open_source_link(environment, host, tmp_path / "release.mp4")
    # VLC may run as another user, who cannot write to tmp_path.
    with TemporaryDirectory() as output_directory:
        os.chmod(output_directory, 0o777)
        options = "--no-osd --no-spu --vout yuv --yuv-yuv4mpeg2 --yuv-chroma I420".split()
        run_vlc(link, 15, *options, "--yuv-file", f"{output_directory}/shown.y4m")
        frames = decode_frames(f"{output_directory}/shown.y4m")
    assert frames and not set(frames) - set(expected)


def test_damaged_timestamp_in_the_last_interval_leaves_the_source(environment, host, tmp_path):
    intact, path = make_source_film(tmp_path / "intact.mkv", 12, "-g 96 -an"), tmp_path / "release.mkv"
    run_command(
        "ffmpeg", "-v", "error", "-i", intact, "-c", "copy", "-bsf:v", r"setts=pts=PTS+1e6*eq(N\,230):dts=DTS", path
    )
    film_id = host.add_film(environment.start_swarm(path).torrent_path)
    assert "source" in [rendition["id"] for rendition in host.wait_until_indexed(film_id)["renditions"]]


def test_link_has_a_picture_where_damaged_timestamps_include_a_keyframe(environment, host, tmp_path):
    intact, path = make_source_film(tmp_path / "intact.mkv", 24, "-g 96"), tmp_path / "release.mkv"
    damage = r"setts=pts=PTS+1e6*between(N\,180\,210):dts=DTS"
    run_command("ffmpeg", "-v", "error", "-i", intact, "-c", "copy", "-bsf:v", damage, path)
    times_s = [time_s for time_s, _ in list_frames(open_source_link(environment, host, path))]
    assert max(later - earlier for earlier, later in zip(times_s, times_s[1:])) < 2

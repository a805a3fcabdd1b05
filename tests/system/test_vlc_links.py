"""What VLC and GStreamer get from a plain link of `source`."""

import re

import pytest

from harness import run_command
from harness.browser import make_numbered_film
from test_plain_links import FRAME_RATE, decode_frames, make_source_film, open_source_link, play_with_vlc, run_vlc


@pytest.fixture
def host(environment):
    return environment.start_host({"encoder.backend": "x264"})


def test_vlc_gets_the_frames_between_a_hole_and_the_next_keyframe(environment, host, tmp_path):
    path = make_source_film(tmp_path / "film.mp4", 12, "-g 96")
    options = "-v error -select_streams v -show_entries packet=size,pos -of csv=p=0"
    rows = run_command("ffprobe", *options.split(), path).split()
    begin, end = (sum(map(int, rows[number].split(b",")[:2])) for number in (110, 113))
    content = path.read_bytes()
    path.write_bytes(content[: begin - 24] + bytes(end - begin + 24) + content[end:])
    expected = decode_frames(path)

    frames = play_with_vlc(open_source_link(environment, host, path), 0, tmp_path)

    assert frames == expected


@pytest.fixture
def reordered_link(environment, host, tmp_path):
    """The film has B-frames, and its picture turns white when its tone begins."""
    picture = f"-f lavfi -i color=s=128x72:r={FRAME_RATE}:d=12,drawbox=c=white:t=fill:enable='gte(t,6)'"
    sound = "-f lavfi -i aevalsrc='gte(t,6)*sin(3000*t)/2':s=48000:d=12"
    path = tmp_path / "film.mp4"
    video = "-c:v libx264 -g 96 -sc_threshold 0 -bf 3 -b_strategy 0"
    run_command("ffmpeg", *f"-v error {picture} {sound} {video} -c:a aac".split(), path)
    return open_source_link(environment, host, path)


def measure_picture_delay_s(path):
    filters = "-vf blackdetect=d=0.5,metadata=print:file=- -af silencedetect=d=0.5,ametadata=print:file=- -f null -"
    report = run_command("ffmpeg", "-v", "error", "-copyts", "-i", path, *filters.split()).decode()
    times_s = dict(line.split("=") for line in report.splitlines() if line.startswith("lavfi."))
    return float(times_s["lavfi.black_end"]) - float(times_s["lavfi.silence_end"])


@pytest.mark.parametrize("start_s", [0, 4])
def test_vlc_keeps_reordered_frames_with_their_sound(reordered_link, tmp_path, start_s):
    (tmp_path / "played.ts").write_bytes(run_vlc(reordered_link, start_s, "--sout", "#std{access=file,mux=ts,dst=-}"))
    assert measure_picture_delay_s(tmp_path / "played.ts") == pytest.approx(0, abs=0.04)


def test_gstreamer_keeps_reordered_frames_with_their_sound(reordered_link, tmp_path):
    pipeline = (
        f"uridecodebin3 uri={reordered_link} name=decoder ! video/x-raw ! queue ! matroskamux name=muxer"
        f" ! filesink location={tmp_path}/played.mkv decoder. ! audio/x-raw ! queue ! audioconvert ! muxer."
    )
    run_command("gst-launch-1.0", "--quiet", *pipeline.split())
    assert measure_picture_delay_s(tmp_path / "played.mkv") == pytest.approx(0, abs=0.04)


def test_gstreamer_gets_a_long_cue_in_contiguous_parts_of_one_segment_each(environment, host, tmp_path):
    link = open_source_link(environment, host, make_numbered_film(tmp_path / "film.mkv", 8, "320x180"))
    sinks = ["video-sink=fakesink", "audio-sink=fakesink", f"text-sink=webvttenc ! filesink location={tmp_path}/cues"]
    run_command("gst-launch-1.0", "--quiet", "playbin3", f"uri={link}", *sinks)
    # The demuxer adds a minute to the timestamps of a text track.
    cues = re.findall(r"00:01:(\S+) --> 00:01:(\S+)\n(.*)", (tmp_path / "cues").read_text())
    expected = [(start_s, start_s + 2, "Subtitle from 0 s") for start_s in (0, 2, 4, 6)]
    assert [(float(start_s), float(end_s), text) for start_s, end_s, text in cues] == expected


def test_start_time_of_vlc_applies_only_to_a_link_without_a_position(environment, host, tmp_path):
    path = make_source_film(tmp_path / "film.mp4", 12, "-g 48")
    expected = decode_frames(path)
    link = open_source_link(environment, host, path)
    assert play_with_vlc(link, 8, tmp_path) == expected[8 * FRAME_RATE :]
    assert play_with_vlc(link + "?start_ms=4000", 8, tmp_path) == expected[4 * FRAME_RATE :]

"""FFmpeg and mpv must play the film's default audio track on a plain link, as they do in the file.

The first audio track is a commentary (440 Hz), and the second is the default one (1000 Hz). --control puts the
default track first.
"""

import subprocess

import numpy

from access_lab import Host, IS_CONTROL, WORK_DIRECTORY, make_film, report_result, serve_film

path = WORK_DIRECTORY + "/two_tracks.mkv"
main_index = 0 if IS_CONTROL else 1
audio_maps = ["-map", "1:a", "-map", "0:a"] if IS_CONTROL else ["-map", "0:a", "-map", "1:a"]
subprocess.run(
    [
        "ffmpeg",
        "-nostdin",
        "-v",
        "error",
        "-i",
        make_film(20),
        "-f",
        "lavfi",
        "-i",
        "sine=1000:r=48000:d=20",
        "-map",
        "0:v",
        *audio_maps,
        "-c:v",
        "copy",
        "-c:a",
        "aac",
        "-ac",
        "2",
        "-metadata:s:a",
        "language=eng",
        f"-disposition:a:{main_index}",
        "default",
        f"-disposition:a:{1 - main_index}",
        "comment",
        f"-metadata:s:a:{1 - main_index}",
        "title=Commentary",
        path,
    ],
    check=True,
)


def measure_ffmpeg_frequency(source):
    output = subprocess.check_output(
        ["ffmpeg", "-nostdin", "-v", "error", "-i", source, *"-t 3 -vn -ac 1 -ar 8000 -f s16le -".split()]
    )
    samples = numpy.frombuffer(output, "<i2")
    return round(numpy.argmax(abs(numpy.fft.rfft(samples))) * 8000 / len(samples))


def measure_mpv_frequency(source):
    output_path = WORK_DIRECTORY + "/played.wav"
    subprocess.run(
        [
            "mpv",
            *"--no-config --no-ytdl --really-quiet --vo=null --untimed --length=4 --ao=pcm".split(),
            "--ao-pcm-file=" + output_path,
            source,
        ],
        check=True,
        stdin=subprocess.DEVNULL,
    )
    return measure_ffmpeg_frequency(output_path)


host = Host()
film_id = host.add_film(serve_film(path).torrent_path)
link = host.open_viewing(host.create_token("viewer"), film_id, plain=True)["playlist_url"]
expected, got = (
    {"ffmpeg": measure_ffmpeg_frequency(source), "mpv": measure_mpv_frequency(source)} for source in (path, link)
)
assert set(expected.values()) == {1000}, expected
report_result(got == expected, f"{expected} Hz, as from the file", f"{got} Hz")

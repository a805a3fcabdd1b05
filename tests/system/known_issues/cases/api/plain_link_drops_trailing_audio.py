"""A plain link of source must give all the sound of a film whose audio is longer than its video.

The film has 40 s of video and 60 s of audio. --control uses the 360p rendition.
"""

import subprocess

from access_lab import Host, IS_CONTROL, WORK_DIRECTORY, report_result, serve_film

path = WORK_DIRECTORY + "/film.mkv"
subprocess.run(
    [
        "ffmpeg",
        *"-nostdin -v error -f lavfi -i testsrc2=s=128x72:r=24:d=40 -f lavfi -i sine=d=60 -c:v libx264".split(),
        *"-preset veryfast -g 120 -pix_fmt yuv420p -c:a aac".split(),
        path,
    ],
    check=True,
)


def measure_ffmpeg_audio_s(source):
    options = "-map 0:a -ac 1 -ar 8000 -f s16le - -map 0 -f null /dev/null".split()
    return round(
        len(subprocess.check_output(["ffmpeg", "-nostdin", "-y", "-v", "error", "-i", source, *options])) / 16000
    )


def measure_mpv_audio_s(source):
    output_path = WORK_DIRECTORY + "/played.wav"
    subprocess.run(
        [
            "mpv",
            *"--no-config --no-ytdl --really-quiet --vo=null --untimed --ao=pcm".split(),
            "--ao-pcm-file=" + output_path,
            source,
        ],
        check=True,
        stdin=subprocess.DEVNULL,
    )
    return measure_ffmpeg_audio_s(output_path)


host = Host()
film_id = host.add_film(serve_film(path).torrent_path)
link = host.open_viewing(
    host.create_token("viewer"), film_id, plain=True, rendition="360p" if IS_CONTROL else "source"
)["playlist_url"]
expected, got = (
    {"ffmpeg": measure_ffmpeg_audio_s(source), "mpv": measure_mpv_audio_s(source)} for source in (path, link)
)
report_result(got == expected, f"{expected} s of audio, as from the file", f"{got} s")

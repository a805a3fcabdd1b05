"""An audio file beside a film is late by the time of the film's first video frame.

The film's video begins at 0.2 s and its audio at 0 s. The audio file is the same track as the film's own. With
--control, the video begins at 0 s.
"""

import subprocess

import numpy

from media_harness import IS_CONTROL, decode_audio, join_segments, run_check, run_ffmpeg, serve_tracks


def check_film():
    audio_path = run_ffmpeg("-f lavfi -i anoisesrc=r=48000:d=12:a=0.3:seed=1,lowpass=3000 -ac 2", "release/Film.de.ac3")
    video_path = run_ffmpeg("-f lavfi -i testsrc2=s=320x180:r=25:d=12 -c:v libx264 -preset veryfast -g 50", "video.mkv")
    subprocess.run(
        [
            "mkvmerge",
            "-q",
            "-o",
            audio_path.parent / "Film.mkv",
            "--sync",
            f"0:{0 if IS_CONTROL else 200}",
            video_path,
            audio_path,
        ],
        check=True,
    )
    viewing, replies = serve_tracks(audio_path.parent, ["360p", "audio-0", "audio-1"])
    own, external = (
        numpy.fft.rfft(decode_audio(join_segments(viewing, track, replies[track]))[:, 0], 1 << 20)
        for track in ("audio-0", "audio-1")
    )
    delay_ms = ((int(numpy.fft.irfft(external * own.conj()).argmax()) + (1 << 19)) % (1 << 20) - (1 << 19)) / 48
    return (
        abs(delay_ms) < 21,
        f"expected the audio file 0 ms after the identical track inside the film, got {delay_ms:.0f} ms",
    )


run_check(check_film)

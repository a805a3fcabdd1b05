"""Segments of 24-bit LPCM in a VOB file are loud noise where a packet begins inside a sample block.

--control uses 16-bit samples, whose packets hold whole blocks.
"""

import numpy

from media_harness import IS_CONTROL, decode_audio, join_segments, measure_levels, run_check, run_ffmpeg, serve_tracks


def check_film():
    sample_format = "s16" if IS_CONTROL else "s32"
    path = run_ffmpeg(
        (
            "-f lavfi -i testsrc2=s=352x288:r=25:d=30 -f lavfi -i sine=440:r=48000:d=30 -af volume=0.3 -c:v mpeg2video"
            f" -q:v 6 -c:a pcm_dvd -ac 2 -sample_fmt {sample_format} -f dvd"
        ),
        "film.vob",
    )
    viewing, replies = serve_tracks(path, ["360p", "audio-0"])
    expected, served = (
        measure_levels(decode_audio(file)) for file in (path, join_segments(viewing, "audio-0", replies["audio-0"]))
    )
    noise_ms = 20 * int((served > 2 * expected.max()).sum())
    return (
        noise_ms == 0,
        (
            f"expected a tone of at most {20 * numpy.log10(expected.max()):.0f} dBFS for 30 s as in FFmpeg, "
            f"got {noise_ms} ms of noise and up to {20 * numpy.log10(served.max()):.0f} dBFS"
        ),
    )


run_check(check_film)

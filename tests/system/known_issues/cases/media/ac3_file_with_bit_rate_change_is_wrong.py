"""An intact .ac3 file beside a film is out of sync after a stretch with another bit rate, if its start and middle
have the same one.

The file has 448 kbit/s, but 192 kbit/s from 4 s to 12 s, like a broadcast with a break. --control has 448 kbit/s
throughout.
"""

import numpy

from media_harness import (
    IS_CONTROL,
    SAMPLE_RATE,
    decode_audio,
    join_segments,
    run_check,
    run_ffmpeg,
    serve_tracks,
    write_file,
)


def check_film():
    parts = [
        run_ffmpeg(
            f"-f lavfi -i anoisesrc=r=48000:d={duration_s}:a=0.3:seed={duration_s},lowpass=3000 -ac 2 -b:a {bit_rate}",
            f"part-{duration_s}.ac3",
        )
        for duration_s, bit_rate in ((4, "448k"), (8, "448k" if IS_CONTROL else "192k"), (28, "448k"))
    ]
    audio_path = write_file("release/Film.de.ac3", b"".join(part.read_bytes() for part in parts))
    run_ffmpeg("-f lavfi -i testsrc2=s=320x180:r=25:d=40 -c:v libx264 -preset veryfast -g 50", "release/Film.mkv")
    viewing, replies = serve_tracks(audio_path.parent, ["360p", "audio-0"])
    assert replies["audio-0"][10][0] == 200
    served = decode_audio(join_segments(viewing, "audio-0", replies["audio-0"][10:11]))[:, 0]
    correlation = numpy.fft.irfft(
        numpy.fft.rfft(decode_audio(audio_path)[:, 0], 1 << 22) * numpy.fft.rfft(served, 1 << 22).conj()
    )
    source_time_s = correlation.argmax() / SAMPLE_RATE
    return (
        abs(source_time_s - 20) < 0.05,
        f"expected the sound of 20.0 s in the segment at 20 s, got that of {source_time_s:.1f} s",
    )


run_check(check_film)

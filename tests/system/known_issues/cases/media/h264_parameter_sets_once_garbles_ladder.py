"""Two joined H.264 parts, each with its SPS and PPS once in band. `360p` is garbled from the second part's third
keyframe on.

The parts differ only in their rate factor, and so in pic_init_qp. --control keeps the parameter sets at every
keyframe.
"""

from media_harness import IS_CONTROL, check_pictures, run_check, run_ffmpeg, write_file


def check_film():
    units = []
    for rate_factor, duration_s in ((18, 4), (30, 12)):
        data = run_ffmpeg(
            (
                f"-f lavfi -i testsrc2=s=320x180:r=25:d={duration_s} -c:v libx264 -preset veryfast -g 50 -sc_threshold"
                f" 0 -bf 0 -crf {rate_factor}"
            ),
            "part.h264",
        ).read_bytes()
        units += [
            unit.rstrip(b"\0")
            for index, unit in enumerate(data.split(b"\0\0\1")[1:])
            if IS_CONTROL or index < 2 or unit[0] & 31 not in (7, 8)
        ]
    write_file("joined.h264", b"".join(b"\0\0\0\1" + unit for unit in units))
    return check_pictures(run_ffmpeg("-r 25 -i joined.h264 -c copy", "film.mp4"))


run_check(check_film)

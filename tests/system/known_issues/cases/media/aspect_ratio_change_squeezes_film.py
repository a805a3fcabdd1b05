"""A recording that begins with 2 s in 4:3 and continues in 16:9 is squeezed to 4:3 throughout. --control is in 16:9
throughout.
"""

import json
import subprocess

import numpy

from media_harness import IS_CONTROL, join_segments, run_check, run_ffmpeg, serve_tracks, write_file


def check_film():
    # The box is a square at 16:9.
    parts = [
        run_ffmpeg(
            (
                f"-f lavfi -i color=black:s=720x576:r=25:d={duration_s},drawbox=270:160:180:256:white:fill -c:v"
                f" mpeg2video -q:v 4 -aspect {aspect_ratio}"
            ),
            f"part-{duration_s}.m2v",
        )
        for duration_s, aspect_ratio in ((2, "16:9" if IS_CONTROL else "4:3"), (20, "16:9"))
    ]
    write_file("joined.m2v", b"".join(part.read_bytes() for part in parts))
    path = run_ffmpeg("-fflags +genpts -i joined.m2v -c copy", "film.ts")
    frames = json.loads(
        subprocess.check_output(
            ["ffprobe", "-v", "error", "-show_entries", "frame=sample_aspect_ratio", "-of", "json", path]
        )
    )["frames"]
    assert frames[250]["sample_aspect_ratio"] == "64:45"
    viewing, replies = serve_tracks(path, ["360p"])
    image = run_ffmpeg(
        f"-i {join_segments(viewing, '360p', replies['360p'][5:6])} -vf scale=iw*sar:ih -frames:v 1", "frame.pgm"
    ).read_bytes()
    width, height = map(int, image.split()[1:3])
    is_white = numpy.frombuffer(image[-width * height :], numpy.uint8).reshape(height, width) > 128
    ratio = is_white.any(axis=0).sum() / is_white.any(axis=1).sum()
    return abs(ratio - 1) < 0.03, f"expected a square at 10 s (width / height 1.00), got {ratio:.2f}"


run_check(check_film)

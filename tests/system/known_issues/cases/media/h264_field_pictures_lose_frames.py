"""For field-coded H.264 (PAFF), which mkvmerge stores as one block per field, a frame near the end of each segment
is replaced by its predecessor.

--control codes the same pictures as frames.
"""

import subprocess

from media_harness import IS_CONTROL, WORK_DIRECTORY, check_pictures, run_check, write_file
from paff_input import build_stream


def check_film():
    stream_path = write_file("film.h264", build_stream(12, 31, lambda frame_index: not IS_CONTROL))
    subprocess.run(["mkvmerge", "-q", "-o", WORK_DIRECTORY / "film.mkv", stream_path], check=True)
    return check_pictures(WORK_DIRECTORY / "film.mkv")


run_check(check_film)

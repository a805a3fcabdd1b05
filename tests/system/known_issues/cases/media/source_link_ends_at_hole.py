"""On a plain link of source, FFmpeg and mpv end the film at a keyframe interval that has no frame.

A fifth of the Matroska file is zeros. FFmpeg plays the file itself to its end. --control uses a link of 360p.
"""

import json
import re
import subprocess

from media_harness import Host, IS_CONTROL, retry_request, run_check, run_ffmpeg, write_file


def find_last_frame_s(source):
    command = ["ffmpeg", "-nostdin", "-i", str(source), *"-vf showinfo -f null -".split()]
    return max(
        map(
            float,
            re.findall(
                r"pts_time:([\d.]+)", subprocess.run(command, capture_output=True, text=True, timeout=90).stderr
            ),
        )
    )


def check_film():
    data = run_ffmpeg(
        "-f lavfi -i testsrc2=s=320x180:r=24:d=30 -f lavfi -i sine=d=30 -c:v libx264 -preset ultrafast -g 48 -c:a flac",
        "intact.mkv",
    ).read_bytes()
    begin, end = len(data) * 3 // 10, len(data) // 2
    path, host = write_file("release/film.mkv", data[:begin] + bytes(end - begin) + data[end:]), Host()
    request = {
        "film_id": host.add_film(path)["film_id"],
        "plain": True,
        "rendition": "360p" if IS_CONTROL else "source",
    }
    url = json.loads(retry_request("POST", host.url + "/v1/viewings", request, host.token)[1])["playlist_url"]
    expected_s, actual_s = find_last_frame_s(path), find_last_frame_s(url)
    return (
        abs(expected_s - actual_s) < 1,
        f"expected the last frame at {expected_s} s, as from the file; got {actual_s} s",
    )


run_check(check_film)

"""One flipped bit in one audio block's timestamp silences the intact audio up to the next keyframe. --control flips
none.
"""

import json
import subprocess

from media_harness import IS_CONTROL, decode_audio, join_segments, measure_levels, run_check, run_ffmpeg, serve_tracks


def check_film():
    path = run_ffmpeg(
        (
            "-f lavfi -i testsrc2=s=320x180:r=25:d=20 -f lavfi -i sine=r=48000:d=20 -c:v libx264 -preset veryfast"
            " -sc_threshold 0 -c:a ac3"
        ),
        "film.mkv",
    )
    command = ["ffprobe", "-v", "error", "-select_streams", "a", "-show_entries", "packet=pos", "-of", "json", path]
    data = bytearray(path.read_bytes())
    data[int(json.loads(subprocess.check_output(command))["packets"][40]["pos"]) + 1] ^= 0 if IS_CONTROL else 0x40
    path.write_bytes(data)
    viewing, replies = serve_tracks(path, ["360p", "audio-0"])
    expected_ms, served_ms = (
        20 * int((measure_levels(decode_audio(file))[5:995] < 0.01).sum())
        for file in (path, join_segments(viewing, "audio-0", replies["audio-0"]))
    )
    return (
        served_ms <= expected_ms + 100,
        f"expected {expected_ms} ms of silence as in FFmpeg, or one frame, got {served_ms} ms",
    )


run_check(check_film)

"""A variable-rate Matroska file without DefaultDuration gets the frame rate of the 72 frames in its middle.

Like a screen recording, the film has 10 s at 30 fps, 80 s at 1 fps, and 10 s at 30 fps. --control keeps
DefaultDuration.
"""

import subprocess

from media_harness import IS_CONTROL, decode_thumbnails, join_segments, run_check, run_ffmpeg, serve_tracks


def check_film():
    path = run_ffmpeg(
        (
            "-f lavfi -i testsrc2=s=320x180:r=30:d=100 -vf \"select='not(between(t,10,90))+not(mod(n,30))'\" -vsync vfr"
            " -c:v libx264 -preset veryfast -bf 0 -sc_threshold 0 -force_key_frames expr:gte(t,n_forced*10)"
        ),
        "film.mkv",
    )
    if not IS_CONTROL:
        subprocess.run(["mkvpropedit", "-q", path, "--edit", "track:v1", "--delete", "default-duration"], check=True)
    viewing, replies = serve_tracks(path, ["360p"])
    first_replies = [reply for reply, start_s in zip(replies["360p"], viewing.starts_s) if start_s < 9.99]
    frame_count = len(decode_thumbnails(join_segments(viewing, "360p", first_replies)))
    return frame_count >= 290, f"expected 300 frames in the first 10 s as in FFmpeg, got {frame_count}"


run_check(check_film)

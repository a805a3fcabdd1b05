"""A graceful restart with a stored listening socket must cost the player of a plain link no frame.

FFmpeg plays the source rendition of a 10 Mbit/s film in real time, and the host restarts once. --control leaves
the restart out.
"""

import re
import time

from access_lab import IS_CONTROL, SupervisedHost, WORK_DIRECTORY, make_film, report_result, serve_film, start_process

DURATION_S = 60
path = make_film(DURATION_S, "10M", keyframe_interval_s=10)
host = SupervisedHost()
film_id = host.add_film(serve_film(path).torrent_path)
link = host.open_viewing(host.create_token("viewer"), film_id, plain=True, rendition="source")["playlist_url"]
output_path = WORK_DIRECTORY + "/frames.txt"
player = start_process(
    [
        "ffmpeg",
        "-v",
        "warning",
        "-re",
        "-i",
        link,
        "-map",
        "0:v",
        "-map",
        "0:a",
        "-fps_mode",
        "passthrough",
        "-f",
        "framecrc",
        output_path,
    ],
    "ffmpeg",
)
if not IS_CONTROL:
    time.sleep(21.5)
    print(f"the host exited {host.restart():.1f} s after SIGTERM; edge.drain_timeout_s is 12")
player.wait(120)
print(re.sub(r"http://\S+", "URL", open(WORK_DIRECTORY + "/ffmpeg.log").read()[:1200]))
frame_count = sum(line.startswith("0,") for line in open(output_path))
report_result(
    frame_count == 24 * DURATION_S,
    f"{24 * DURATION_S} frames",
    f"{frame_count} frames, FFmpeg's exit code {player.returncode}",
)

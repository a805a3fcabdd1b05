"""On a plain link, VLC has no sound for the rest of the film after a hole in an audio file beside the film.

The .ac3 file has zeros from 4 to 12 s of 24. --control has no hole.
"""

import json
import re
import socket
import subprocess
import time

from media_harness import (
    Host,
    IS_CONTROL,
    SAMPLE_RATE,
    find_free_port,
    processes,
    retry_request,
    run_check,
    run_ffmpeg,
    write_file,
)


def check_film():
    sound = run_ffmpeg("-f lavfi -i sine=d=24:r=48000", "intact.ac3").read_bytes()
    begin, end = len(sound) // 6, len(sound) // 2
    write_file("release/Film.de.ac3", sound if IS_CONTROL else sound[:begin] + bytes(end - begin) + sound[end:])
    path, host = (
        run_ffmpeg("-f lavfi -i testsrc2=s=320x180:r=24:d=24 -c:v libx264 -preset ultrafast -g 48", "release/Film.mkv"),
        Host(),
    )
    request = {"film_id": host.add_film(path.parent)["film_id"], "plain": True, "rendition": "source"}
    url = json.loads(retry_request("POST", host.url + "/v1/viewings", request, host.token)[1])["playlist_url"]
    port, connection, output = find_free_port(), socket.socket(), ""
    # VLC does not run as root.
    processes.append(
        subprocess.Popen(
            "setpriv --reuid nobody --regid nogroup --clear-groups --reset-env vlc -I oldrc --rc-fake-tty --rc-host"
            f" 127.0.0.1:{port} --aout dummy --vout dummy --no-dbus --ignore-config --play-and-exit {url}".split(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    deadline = time.monotonic() + 60
    while connection.connect_ex(("127.0.0.1", port)) and time.monotonic() < deadline:
        time.sleep(0.1)
    connection.settimeout(5)
    try:
        while processes[-1].poll() is None and time.monotonic() < deadline:
            connection.sendall(b"stats\n")
            time.sleep(0.5)
            output += connection.recv(65536).decode()
    except OSError:
        pass
    # VLC counts each AAC frame of 1,024 samples twice.
    sound_s = round(max(map(int, re.findall(r"audio decoded *: *(\d+)", output))) * 512 / SAMPLE_RATE)
    return sound_s >= 14, f"expected VLC to decode at least the 16 s of intact sound, got {sound_s} s"


run_check(check_film)

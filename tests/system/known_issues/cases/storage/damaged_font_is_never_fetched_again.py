"""A damaged chunk of a kept film's font or poster must be fetched again while the swarm has it.

One bit flips in the font's chunk on a single host. The scrub deletes the chunk. The swarm lives for four more
check intervals, and then dies. --control flips the bit in the subtitle file's chunk instead.
"""

import os
import shutil
import subprocess
import time

from storage_lab import (
    Host,
    IS_CONTROL,
    Swarm,
    fetch_from_viewing,
    flip_bit,
    get_media_path,
    log_message,
    make_video,
    poll_until,
    report_result,
    wait_until,
)

video = make_video("Film/Film.mkv", 20)
with open(subtitles := get_media_path("Film/Film.eng.ass"), "w") as file:
    file.write(
        "[Script Info]\nScriptType: v4.00+\n\n[V4+ Styles]\nFormat: Name, Fontname, Fontsize\nStyle: Default,DejaVu"
        " Sans,20\n\n[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"
        + "".join(
            f"Dialogue: 0,0:00:{second:02}.00,0:00:{second:02}.90,Default,,0,0,0,,line {second}\n"
            for second in range(19)
        )
    )
font = shutil.copy(
    subprocess.check_output(["fc-match", "--format=%{file}", "DejaVu Sans"], text=True),
    get_media_path("Film/Fonts/DejaVuSans.ttf"),
)
swarm = Swarm()
host = Host(settings={"source.check_interval_s": 10})
film = host.add_film(swarm.seed_path(os.path.dirname(video)).path)
host.wait_until_kept(film)
time.sleep(3)
log_message(host.get_source(film))
chunk = next(
    path
    for path in host.list_chunks()
    if os.path.dirname(path).endswith(f"-{os.path.getsize(subtitles if IS_CONTROL else font)}")
)
flip_bit(chunk)
wait_until(lambda: host.read_events("source_chunk_removed"))
is_repaired = poll_until(lambda: time.sleep(1) or os.path.exists(chunk), 40)
log_message("after the scrub:", host.get_source(film), "problems:", host.list_problems())
swarm.stop()
state = host.get_source(film)["state"]
fonts = fetch_from_viewing(host, film, "fonts", timeout_s=25)
report_result(
    {"is_repaired": True, "state": "kept", "fonts": "ok"},
    {"is_repaired": is_repaired, "state": state, "fonts": fonts.get_code()},
)

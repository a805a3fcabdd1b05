"""VLC must play on after a seek on an original link, if the swarm is silent for 18 s.

The film is an MP4 file that is still being downloaded. --control shortens the silence to 3 s, so no 307 is sent.
"""

import time

from access_lab import Host, IS_CONTROL, Vlc, WebSeed, make_film, report_result, wait_until

content = open(make_film(400, "2M", keyframe_interval_s=4, size="320x180", name="film.mp4"), "rb").read()
seed, host = WebSeed({"Film.mp4": content}, bytes_per_second=1_500_000), Host()
film_id = host.add_film(seed.torrent_path, wait_until_kept=False)
player = Vlc(host.open_viewing(host.create_token("viewer"), film_id, original=True)["file_url"])
wait_until(lambda: (player.get_position_s() or 0) >= 3)
seed.is_serving.clear()
player.run_command("seek 300")
time.sleep(3 if IS_CONTROL else 18)
seed.is_serving.set()
time.sleep(15)
position_s = player.get_position_s()
print(player.read_log()[-500:])
report_result(
    (position_s or 0) > 303, "VLC plays past 303 s", f"position {position_s}, VLC's exit code {player.process.poll()}"
)

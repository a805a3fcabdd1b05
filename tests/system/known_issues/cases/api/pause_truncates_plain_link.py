"""A pause must cost mpv no frame of a plain link.

mpv, with default settings, fills its cache of 150 MiB and stops reading in the middle of a keyframe interval of
source. It stays paused for 205 s, and then plays past the end of the cache. --control pauses for 10 s.
"""

import time

from access_lab import Host, IS_CONTROL, Mpv, WORK_DIRECTORY, make_film, report_result, serve_film, wait_until

host = Host()
film_id = host.add_film(serve_film(make_film(180, "8M", keyframe_interval_s=10)).torrent_path)
link = host.open_viewing(host.create_token("viewer"), film_id, plain=True, rendition="source")["playlist_url"]
player = Mpv(link, "--pause")
wait_until(lambda: (player.run_command("get_property", "demuxer-cache-time") or 0) > 145, 40)
time.sleep(10 if IS_CONTROL else 205)
# The target is in the cache, so this seek sends no request. It only shortens the test.
player.run_command("seek", 140, "absolute")
wait_until(lambda: player.positions_s and player.positions_s[-1] >= 139)
player.positions_s.clear()
player.run_command("set_property", "speed", 2)
player.run_command("set_property", "pause", False)
player.process.wait(50)
print(open(WORK_DIRECTORY + "/mpv.log").read()[-700:])
assert player.positions_s[-1] > 175, player.positions_s[-1]
gaps = player.list_gaps(minimum_s=1)
report_result(not gaps, "no gap in the played positions", f"gaps {gaps}")

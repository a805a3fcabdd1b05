"""One member's viewings of `source` must not lock another member out of the remux pool.

One member opens 1,000 viewings (a tenth of edge.max_viewings_per_token) at different positions of a kept film.
Another member then opens `source` of another kept film. All settings are the defaults. --control: the first
member opens 3 viewings.
"""

import subprocess
import sys

from harness import Host, IS_CONTROL, Viewing, WORK_DIRECTORY, run_in_thread, start_swarm, wait_until

clip, long_source = WORK_DIRECTORY + "/clip.mkv", WORK_DIRECTORY + "/long.mkv"
subprocess.run(
    "ffmpeg -v error -f lavfi -i testsrc2=s=160x90:r=24:d=120 -f lavfi -i anoisesrc=c=pink:d=120 -c:v libx264 -preset"
    " ultrafast -g 240 -b:v 30k -c:a ac3 -ac 2 -b:a 64k".split() + [clip],
    check=True,
)
subprocess.run(["ffmpeg", "-v", "error", "-stream_loop", "59", "-i", clip, "-c", "copy", long_source], check=True)
host = Host()
films = [
    host.add_film(start_swarm(name, path, "--corrupt-fraction", 0, throughput_ratio=1500))
    for name, path in (("long", long_source), ("short", clip))
]
wait_until(lambda: all(b'"kept"' in host.call_admin("GET", f"/v1/films/{film}").body for film in films), 90)
token = host.create_token("viewer", "--member", "greedy")
other_token = host.create_token("viewer", "--member", "other")
positions_s = [7 * index + 1 for index in range(3 if IS_CONTROL else 1000)]
for thread in [
    run_in_thread(
        lambda offset: [Viewing(host, token, films[0], position_s, "source") for position_s in positions_s[offset::8]],
        offset,
    )
    for offset in range(8)
]:
    thread.join()
reply, elapsed_s, refusals = Viewing(host, other_token, films[1], 0, "source").wait_for_segment(0, 55)
print(
    f"expected: the other member's first segment within 4 s; got: {reply.code} after {elapsed_s} s, refusals={refusals}"
)
sys.exit(elapsed_s > 7)

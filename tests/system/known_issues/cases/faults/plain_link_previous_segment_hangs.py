"""On a plain link, the segment of 1 s just before a cold seek's target is never made. Each request gets a 307 after
7 s.

The film has 25 fps and a keyframe every 5 s, so three segments of each keyframe interval last exactly 1 s. No
fault is injected. --control goes back two segments instead of one.
"""

from fleet_lab import list_segment_starts, run_case, run_command, send_request


def check_previous_segment(lab, is_control):
    lab.start_fleet(1)
    path = f"{lab.directory}/film.mkv"
    run_command(
        "ffmpeg",
        "-v",
        "error",
        "-f",
        "lavfi",
        "-i",
        "testsrc2=s=160x90:r=25:d=200",
        "-f",
        "lavfi",
        "-i",
        "sine=r=8000:d=200",
        "-c:v",
        "libx264",
        "-preset",
        "ultrafast",
        "-g",
        125,
        "-c:a",
        "aac",
        path,
    )
    film_id = lab.add_film(lab.start_swarm(path, 200))
    link = (
        lab.hosts[0]
        .call_admin(
            "POST", "/v1/viewings", {"film_id": film_id, "plain": True, "rendition": "360p", "include_timeline": True}
        )
        .parse_json()
    )
    starts_s = [round(start_s, 3) for start_s in list_segment_starts(link["timeline"])]
    target_index = starts_s.index(152)
    assert send_request("GET", f"{link['base_urls'][0]}/360p/{target_index}.m4s").status == 200
    index, statuses = target_index - (2 if is_control else 1), []
    while len(statuses) < 3 and 200 not in statuses:
        statuses.append(send_request("GET", f"{link['base_urls'][0]}/360p/{index}.m4s").status)
    return 200 in statuses, f"200 for the segment at {starts_s[index]} s", f"statuses {statuses}"


run_case(check_previous_segment)

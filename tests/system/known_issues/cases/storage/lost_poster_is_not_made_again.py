"""A kept film's damaged or evicted poster must be made again from the library.

--control has a viewer open the film meanwhile.
"""

from storage_lab import Host, IS_CONTROL, Swarm, flip_bit, make_video, poll_until, report_result, wait_until

video = make_video("Film.mkv", 20)
swarm = Swarm()
host = Host()
film = host.add_film(swarm.seed_path(video).path)
host.wait_until_kept(film)
wait_until(lambda: host.list_segments(film, "poster"))
host.stop()
flip_bit(host.list_segments(film, "poster")[0])
host.start()
if IS_CONTROL:
    host.call_admin("POST", "/v1/viewings", {"film_id": film, "position_s": 0, "rendition": "360p"})
poll_until(lambda: host.call_admin("GET", f"/v1/films/{film}/poster").status == 200, 140, 2)
report_result(
    {"state": "kept", "poster_status": 200},
    {
        "state": host.get_source(film)["state"],
        "poster_status": host.call_admin("GET", f"/v1/films/{film}/poster").status,
    },
)

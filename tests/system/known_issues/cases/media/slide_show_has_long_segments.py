"""A film with one frame every 10 s has segments of 10 s. --control has one frame a second."""

from media_harness import Host, IS_CONTROL, Viewing, run_check, run_ffmpeg


def check_film():
    path = run_ffmpeg(
        (
            f"-f lavfi -i testsrc2=s=320x180:r={1 if IS_CONTROL else 0.1}:d=60 -f lavfi -i sine=d=60 -c:v libx264 -g 2"
            " -c:a aac"
        ),
        "film.mp4",
    )
    host = Host()
    durations_s = Viewing(host, host.add_film(path)).durations_s
    return max(durations_s) <= 3, f"expected segments of at most 3 s, got {max(durations_s)} s"


run_check(check_film)

"""AAC in MPEG-TS is silent after the first segment if only its first frame has the program config element.

FFmpeg writes that when it converts an AC-3 5.1 track, whose layout is 5.1(side). --control converts the layout to
5.1, which needs none.
"""

from media_harness import IS_CONTROL, decode_audio, join_segments, measure_levels, run_check, run_ffmpeg, serve_tracks


def check_film():
    run_ffmpeg("-f lavfi -i sine=440:r=48000:d=12 -af 'pan=5.1(side)|FL=c0|FR=c0|FC=c0'", "surround.ac3")
    layout_option = "-af aformat=channel_layouts=5.1" if IS_CONTROL else ""
    path = run_ffmpeg(
        (
            "-f lavfi -i testsrc2=s=320x180:r=24:d=12 -i surround.ac3 -c:v libx264 -preset veryfast -c:a aac"
            f" {layout_option}"
        ),
        "film.ts",
    )
    viewing, replies = serve_tracks(path, ["360p", "audio-0"])
    expected_ms, served_ms = (
        20 * int((measure_levels(decode_audio(file))[5:595] > 0.01).sum())
        for file in (path, join_segments(viewing, "audio-0", replies["audio-0"]))
    )
    statuses = sorted({status for status, _ in replies["audio-0"]})
    return (
        served_ms >= expected_ms - 40,
        f"expected {expected_ms} ms of sound as in FFmpeg, got {served_ms} ms (HTTP statuses {statuses})",
    )


run_check(check_film)

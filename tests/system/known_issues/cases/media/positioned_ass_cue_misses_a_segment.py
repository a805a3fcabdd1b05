"""A positioned ASS cue is missing from the one segment in which three consecutive others overlap it. --control has
two others.
"""

from media_harness import IS_CONTROL, run_check, run_ffmpeg, serve_cues, write_file

HEADER = (
    "[Script Info]\nScriptType: v4.00+\nPlayResY: 288\n\n[V4+ Styles]\nFormat: Name, Fontname, Fontsize\nStyle:"
    " Default,Arial,20\n\n[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"
)
INTERVALS = [(1, 9), (4.1, 4.6), (4.7, 5.2), (5.3, 5.9)][: 3 if IS_CONTROL else 4]


def check_film():
    write_file(
        "release/Film.ass",
        HEADER
        + "".join(
            f"Dialogue: 0,0:00:{start_s:05.2f},0:00:{end_s:05.2f},Default,,0,0,0,,{{\\pos(100,{20 + 70 * index})}}Line"
            f" {index}\n"
            for index, (start_s, end_s) in enumerate(INTERVALS)
        ),
    )
    path = run_ffmpeg(
        "-f lavfi -i testsrc2=s=320x180:r=25:d=12 -c:v libx264 -preset veryfast -g 50 -sc_threshold 0",
        "release/Film.mkv",
    )
    indexes = [
        index for index, cues in enumerate(serve_cues(path.parent)[1]) if any(text == "Line 0" for _, _, text in cues)
    ]
    return indexes == [0, 1, 2, 3, 4], f"expected the cue in segments [0, 1, 2, 3, 4], got {indexes}"


run_check(check_film)

"""Text subtitles are converted wrongly. The first argument selects the case.

zero-duration: an ASS event whose end equals its start, which libass never shows, is shown. entities: a .vtt
file's character references are escaped twice. line: a .vtt file's line:0 is dropped. latin2: a short Polish file
in ISO 8859-2 is read as Windows-1250. sami: in a SAMI file with two languages, a cue of 1 s is shown for 4 s.
--control gives each case the equivalent input that works.
"""

import html
import sys

from media_harness import IS_CONTROL, run_check, run_ffmpeg, serve_cues, write_file
from subtitle_inputs import build_subrip

POLISH_TEXT = "Śnieg pada, są święta. Zażółć gęślą jaźń."
ASS_SCRIPT = (
    "[Script Info]\nScriptType: v4.00+\n\n[V4+ Styles]\nFormat: Name, Fontsize\nStyle: Default,20\n\n[Events]\n"
    "Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"
    "{}: 0,0:00:01.00,0:00:01.00,Default,,0,0,0,,Hidden\nDialogue: 0,0:00:06.50,0:00:07.50,Default,,0,0,0,,Shown\n"
)
SAMI_CUE = "<SYNC Start=1000><P Class={0}>{1}\n<SYNC Start=2000><P Class={0}>&nbsp;\n"
WEBVTT_CUE = "WEBVTT\n\n00:01.000 --> 00:02.000"


def check_film():
    case = sys.argv[1]
    name, content, expected = {
        "zero-duration": ("en.ass", ASS_SCRIPT.format("Comment" if IS_CONTROL else "Dialogue"), {(6.5, 7.5, "Shown")}),
        "entities": ("en.vtt", WEBVTT_CUE + ("\nIt's\n" if IS_CONTROL else "\nIt&#39;s\n"), {(1, 2, "It's")}),
        "line": (
            *(
                ("en.srt", build_subrip([(1, 2)], ["{\\an8}Top"]))
                if IS_CONTROL
                else ("en.vtt", WEBVTT_CUE + " line:0\nTop\n")
            ),
            None,
        ),
        "latin2": (
            "pl.srt",
            build_subrip([(1, 2)], [POLISH_TEXT]).encode("cp1250" if IS_CONTROL else "iso-8859-2"),
            {(1, 2, POLISH_TEXT)},
        ),
        "sami": (
            "smi",
            "<SAMI><BODY>\n"
            + SAMI_CUE.format("DECC", "Hallo")
            + SAMI_CUE.format("ENCC", "Hello") * (not IS_CONTROL)
            + "</BODY></SAMI>",
            {(1, 2, "Hallo"), (1, 2, "Hallo" if IS_CONTROL else "Hello")},
        ),
    }[case]
    write_file("release/Film." + name, content)
    path = run_ffmpeg(
        "-f lavfi -i testsrc2=s=320x180:r=25:d=8 -c:v libx264 -preset ultrafast -g 50", "release/Film.mkv"
    )
    viewing, segments = serve_cues(path.parent)
    if case == "line":
        body = viewing.get_segment("subtitles-0", 0)[1]
        return b"line:0" in body, f"expected a cue with line:0, got {body}"
    actual = {(start_s, end_s, html.unescape(text)) for cues in segments for start_s, end_s, text in cues}
    return actual == expected, f"expected the displayed cues {sorted(expected)}, got {sorted(actual)}"


run_check(check_film)

"""WebVTT that mkvmerge has stored (S_TEXT/WEBVTT) gets no track and no message. --control stores the cues as SubRip."""

import subprocess

from media_harness import IS_CONTROL, WORK_DIRECTORY, run_check, run_ffmpeg, serve_cues, write_file
from subtitle_inputs import build_subrip


def check_film():
    text = build_subrip([(0.5, 1.5), (2.5, 3.5)])
    cue_path = (
        write_file("cues.srt", text) if IS_CONTROL else write_file("cues.vtt", "WEBVTT\n\n" + text.replace(",", "."))
    )
    video_path = run_ffmpeg("-f lavfi -i testsrc2=s=320x180:r=25:d=6 -c:v libx264 -preset veryfast -g 50", "video.mkv")
    subprocess.run(["mkvmerge", "-q", "-o", WORK_DIRECTORY / "film.mkv", video_path, cue_path], check=True)
    segments = serve_cues(WORK_DIRECTORY / "film.mkv")[1]
    cue_count = sum(map(len, segments or []))
    return cue_count == 2, f"expected a subtitle track with 2 cues, got {'no track' if segments is None else cue_count}"


run_check(check_film)

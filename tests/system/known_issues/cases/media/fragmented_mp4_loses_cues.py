"""In a fragmented MP4, a cue that begins in the last 0.5 s of a segment is missing from it. A short one is never
served.

--control writes the same tracks without fragments.
"""

from media_harness import IS_CONTROL, run_check, run_ffmpeg, serve_cues, write_file
from subtitle_inputs import build_subrip

INTERVALS = [(0.5, 1.5), (3.7, 5.9), (7.55, 7.95), (11.6, 13.0), (15.55, 15.95), (17.7, 19.0)]


def check_film():
    write_file("cues.srt", build_subrip(INTERVALS))
    flags = "" if IS_CONTROL else "-movflags frag_keyframe+empty_moov+delay_moov"
    path = run_ffmpeg(
        (
            "-f lavfi -i testsrc2=s=320x180:r=25:d=20 -i cues.srt -c:v libx264 -preset veryfast -bf 0 -c:s mov_text"
            f" -max_interleave_delta 0 {flags}"
        ),
        "film.mp4",
    )
    viewing, segments = serve_cues(path)
    missing = [
        (f"Line {number}", index)
        for number, (start_s, end_s) in enumerate(INTERVALS)
        for index, cues in enumerate(segments)
        if start_s < viewing.starts_s[index] + viewing.durations_s[index]
        and end_s > viewing.starts_s[index]
        and f"Line {number}" not in [text for _, _, text in cues]
    ]
    lost_count = len(INTERVALS) - len({text for cues in segments for _, _, text in cues})
    return (
        not missing,
        (
            f"expected each of {len(INTERVALS)} cues in every segment that it spans, got {lost_count} in none, and"
            f" these (cue, segment) missing: {missing}"
        ),
    )


run_check(check_film)

"""The films of last_mile.py: a numbered clip with keyframes 1 to 10 s apart, repeated."""

from pathlib import Path

from harness import run_command
from harness.browser import list_keyframe_times, make_numbered_film

CLIP_DURATION_S = 60
KEYFRAME_OPTIONS = "-g 9999 -force_key_frames " + ",".join(map(str, list_keyframe_times(CLIP_DURATION_S)))
# FFmpeg 7 ignores the output options -color_primaries and -color_trc.
HDR_OPTIONS = "-colorspace bt2020nc -bsf:v hevc_metadata=colour_primaries=9:transfer_characteristics=16"
# The size, the pixel format and the encoder's options.
FORMATS = {
    "1080p": ("1920x1080", "yuv420p", "-c:v libx264 -preset veryfast -sc_threshold 0 -b:v 8800k"),
    "1080p-small": ("1920x1080", "yuv420p", "-c:v libx264 -preset veryfast -sc_threshold 0 -b:v 3300k"),
    "2160p-hdr": (
        "3840x2160",
        "yuv420p10le",
        f"-c:v libx265 -preset ultrafast -forced-idr 1 -x265-params log-level=error:open-gop=0 -b:v 16M {HDR_OPTIONS}",
    ),
}


def get_film(directory: Path, name: str, duration_s: int) -> Path:
    """Return the film's path. A film or a clip that is already in directory is reused."""
    clip_path, film_path = directory / f"{name}-clip.mkv", directory / f"{name}-{duration_s}.mkv"
    size, pixel_format, options = FORMATS[name]
    directory.mkdir(parents=True, exist_ok=True)
    if not clip_path.exists():
        options = f"-filter:v noise=c0s=5:c0f=t {options} {KEYFRAME_OPTIONS}"
        make_numbered_film(directory / "partial.mkv", CLIP_DURATION_S, size, options, pixel_format).rename(clip_path)
    if not film_path.exists():
        list_path = film_path.with_suffix(".txt")
        list_path.write_text(f"file {clip_path.name}\nduration {CLIP_DURATION_S}\n" * (duration_s // CLIP_DURATION_S))
        run_command("ffmpeg", "-v", "error", "-f", "concat", "-i", list_path, "-map", "0", "-c", "copy", film_path)
    return film_path

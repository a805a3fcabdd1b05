"""The films of calibrate_encoder.py and cold_seeks.py: one clip with grain and 5.1 AC-3, repeated by stream copy."""

import itertools
import math
import subprocess
from dataclasses import dataclass
from pathlib import Path

FRAME_RATE = 24
KEYFRAME_INTERVALS_S = (2.25, 6.125, 1.25, 9.375, 4)
CLIP_DURATION_S = sum(KEYFRAME_INTERVALS_S)
X264_OPTIONS = "-pix_fmt yuv420p -c:v libx264 -preset faster -sc_threshold 0"
X265_OPTIONS = "-pix_fmt yuv420p10le -c:v libx265 -forced-idr 1 -x265-params log-level=error:scenecut=0:open-gop=0"
SDR_OPTIONS = "-color_primaries bt709 -color_trc bt709 -colorspace bt709"
# FFmpeg 7 ignores the output options -color_primaries and -color_trc.
HDR_OPTIONS = "-colorspace bt2020nc -bsf:v hevc_metadata=colour_primaries=9:transfer_characteristics=16"


@dataclass(frozen=True)
class VideoFormat:
    height: int
    encoder_options: str


FORMATS = {
    "h264-720p": VideoFormat(720, f"{X264_OPTIONS} -b:v 4M {SDR_OPTIONS}"),
    "h264-1080p": VideoFormat(1080, f"{X264_OPTIONS} -b:v 8M {SDR_OPTIONS}"),
    "h264-1080p-low": VideoFormat(1080, f"{X264_OPTIONS} -b:v 500k {SDR_OPTIONS}"),
    "hevc-1080p": VideoFormat(1080, f"{X265_OPTIONS} -preset superfast -b:v 5M {SDR_OPTIONS}"),
    "hdr-2160p": VideoFormat(2160, f"{X265_OPTIONS} -preset ultrafast -b:v 16M {HDR_OPTIONS}"),
}


def write_clip(path: Path, video_format: VideoFormat, footage: Path | None) -> None:
    video_input = ["-stream_loop", "-1", "-i", str(footage)] if footage else ["-f", "lavfi", "-i", "testsrc2=s=hd720"]
    size = f"{video_format.height * 16 // 9}x{video_format.height}"
    keyframe_times = ",".join(map(str, itertools.accumulate(KEYFRAME_INTERVALS_S[:-1])))
    options = (
        f"-f lavfi -i anoisesrc=c=pink:r=48000:a=0.3:seed=1 -map 0:v -map 1:a -t {CLIP_DURATION_S} -r {FRAME_RATE}"
        f" -vf setpts=N/{FRAME_RATE}/TB,scale=s={size},setsar=1,format=yuv420p,noise=c0s=5:c0f=t"
        f" {video_format.encoder_options} -g 250 -force_key_frames {keyframe_times} -c:a ac3 -ac 6 -b:a 448k"
    )
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-y", *video_input, *options.split(), path], check=True)


def get_film(directory: Path, format_name: str, footage: Path | None, duration_s: float = 0) -> Path:
    """Return a film of at least duration_s and one clip. Files that are already in directory are reused."""
    name = f"{format_name}-{footage.stem if footage else 'testsrc2'}"
    clip_count = max(1, math.ceil(duration_s / CLIP_DURATION_S))
    clip_path, film_path = directory / f"{name}-1.mkv", directory / f"{name}-{clip_count}.mkv"
    partial_path = directory / f"{name}-partial.mkv"
    directory.mkdir(parents=True, exist_ok=True)
    if not clip_path.exists():
        write_clip(partial_path, FORMATS[format_name], footage)
        partial_path.rename(clip_path)
    if not film_path.exists():
        appended_clips = [f"+{clip_path}"] * (clip_count - 1)
        subprocess.run(["mkvmerge", "--quiet", "--output", partial_path, clip_path, *appended_clips], check=True)
        partial_path.rename(film_path)
    return film_path

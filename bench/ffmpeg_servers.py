"""Times the FFmpeg commands of Jellyfin and Kyoo until their first segment is complete on disk.

That leaves out HTTP, polling and tone mapping, so each time is a lower bound for its server.
"""

import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from codec_films import FRAME_RATE

BIT_RATES = {"1080p": 5_000_000, "720p": 2_800_000}
JELLYFIN_SEGMENT_DURATION_S = 3
# FFmpeg moves -ss back by 0.13 s in a stream with B-frames, which would select the preceding keyframe.
KEYFRAME_MARGIN_S = 0.2


@dataclass(frozen=True)
class Seek:
    rendition: str
    frame: int
    # The frames of the source's keyframe interval that contains `frame`.
    keyframe_interval: range

    def format_keyframe_options(self) -> str:
        return f"-noaccurate_seek -ss {self.keyframe_interval.start / FRAME_RATE + KEYFRAME_MARGIN_S}"


def time_ffmpeg_s(input_options: str, film: Path, output_options: str, expected_file_name: str) -> float:
    command = ["ffmpeg", "-nostdin", "-v", "error", *input_options.split(), "-i", str(film), *output_options.split()]
    with tempfile.TemporaryDirectory() as output_directory:
        start_time = time.perf_counter()
        with subprocess.Popen(command, cwd=output_directory) as process:
            while not Path(output_directory, expected_file_name).exists() and process.poll() is None:
                time.sleep(0.001)
            duration_s = time.perf_counter() - start_time
            process.kill()
        if not Path(output_directory, expected_file_name).exists():
            raise RuntimeError(f"{command} exited without writing {expected_file_name}")
    return duration_s


def time_jellyfin_s(film: Path, seek: Seek) -> float:
    bit_rate, duration_s = BIT_RATES[seek.rendition], JELLYFIN_SEGMENT_DURATION_S
    input_options = f"-ss {seek.frame // (FRAME_RATE * duration_s) * duration_s}"
    if seek.frame == seek.keyframe_interval.start:
        input_options = seek.format_keyframe_options()
    output_options = (
        "-map_metadata -1 -map_chapters -1 -threads 0 -map 0:v:0 -map 0:a:0"
        f" -c:v libx264 -preset veryfast -crf 23 -maxrate {bit_rate} -bufsize {2 * bit_rate} -profile:v high"
        " -x264opts subme=0:me_range=16:rc_lookahead=10:me=hex:open_gop=0 -sc_threshold 0"
        f" -force_key_frames expr:gte(t,n_forced*{duration_s}) -vf scale=-2:{seek.rendition[:-1]},format=yuv420p"
        " -c:a aac -ac 2 -b:a 128k -copyts -avoid_negative_ts disabled -max_muxing_queue_size 2048"
        f" -f hls -max_delay 5000000 -hls_time {duration_s} -hls_segment_type fmp4 -hls_flags temp_file"
        " -hls_segment_filename %d.mp4 -hls_playlist_type vod -hls_list_size 0 playlist.m3u8"
    )
    return time_ffmpeg_s(input_options, film, output_options, "0.mp4")


def time_kyoo_s(film: Path, seek: Seek) -> float:
    """A segment is one keyframe interval. This omits Kyoo's audio process, and uses `veryfast` instead of `fast`."""
    bit_rate, frame_count = BIT_RATES[seek.rendition], len(seek.keyframe_interval)
    output_options = (
        "-start_at_zero -copyts -muxdelay 0 -map 0:V:0 -c:v libx264 -preset veryfast -sc_threshold 0 -pix_fmt yuv420p"
        f" -vf scale=-2:{seek.rendition[:-1]} -b:v {bit_rate} -maxrate {bit_rate * 3 // 2}"
        f" -bufsize {bit_rate * 15 // 2} -forced-idr 1 -force_key_frames expr:eq(n,{frame_count})"
        f" -f segment -segment_format mpegts -segment_frames {frame_count - 1} %d.ts"
    )
    return time_ffmpeg_s(seek.format_keyframe_options(), film, output_options, "1.ts")


SERVERS = {"jellyfin": time_jellyfin_s, "kyoo": time_kyoo_s}

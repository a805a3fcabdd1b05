"""Writes the films of a run."""

import random
import subprocess
from itertools import accumulate, takewhile
from pathlib import Path
from tempfile import TemporaryDirectory

SYNTHETIC_BYTES_PER_S = 10_000
ARCHIVED_DURATION_S = 30
TRASHED_DURATION_S = 6
KEYFRAME_INTERVAL_S = (1, 10)
CUE_INTERVALS_S = (5, 47)
# The second audio track is made after the picture, by a remux worker.
AUDIO_OPTIONS = "-map 1 -map 1 -c:a:0 ac3 -ac:a:0 6 -b:a:0 96k -c:a:1 aac -b:a:1 16k"


def write_films(directory: Path, bin_directory: Path, duration_s: int, height: int) -> None:
    """Only the simulated encoder accepts synthetic.mkv, which is four times as long as duration_s.

    ladder.mkv has no `source` rendition, so an adaptive link to it has every transcode.
    """
    directory.mkdir(parents=True, exist_ok=True)
    options = ["--duration-s", str(4 * duration_s), "--size-bytes", str(4 * duration_s * SYNTHETIC_BYTES_PER_S)]
    subprocess.check_call([bin_directory / "playhead-sim", "film", directory / "synthetic.mkv", *options])
    write_encoded_film(directory / "release.mkv", duration_s, height)
    write_encoded_film(directory / "second.mp4", duration_s, 480)
    write_encoded_film(directory / "ladder.mkv", duration_s, 480, "mpeg4")
    write_encoded_film(directory / "archived.mkv", ARCHIVED_DURATION_S, 480)
    for name in ("trashed-early", "trashed-late"):
        write_release(directory / name)


def write_release(directory: Path) -> None:
    """Write a film of three files."""
    directory.mkdir(exist_ok=True)
    write_encoded_film(directory / "film.mkv", TRASHED_DURATION_S, 480)
    (directory / "film.en.srt").write_text(format_cues(TRASHED_DURATION_S, 2))
    arguments = f"-v error -y -f lavfi -i sine=r=48000:d={TRASHED_DURATION_S} -b:a 96k film.de.ac3"
    subprocess.check_call(["ffmpeg", *arguments.split()], cwd=directory)


def format_cues(duration_s: int, interval_s: int) -> str:
    def format_time(time_s: int) -> str:
        return f"{time_s // 3600:02}:{time_s // 60 % 60:02}:{time_s % 60:02},000"

    return "".join(
        f"{number}\n{format_time(start_s)} --> {format_time(start_s + interval_s - 1)}\nCue at {start_s}\n\n"
        for number, start_s in enumerate(range(0, duration_s - interval_s + 1, interval_s), 1)
    )


def write_encoded_film(path: Path, duration_s: int, height: int, encoder: str = "libx264 -preset ultrafast") -> None:
    """Write video with B-frames and irregular keyframes, two audio tracks and two subtitle tracks."""
    generator = random.Random(path.name)
    times_s = accumulate(iter(lambda: generator.uniform(*KEYFRAME_INTERVAL_S), None), initial=0.0)
    keyframes = ",".join(f"{time_s:.2f}" for time_s in takewhile(lambda time_s: time_s < duration_s, times_s))
    width = round(height * 16 / 9 / 2) * 2
    arguments = f"-v error -y -f lavfi -i testsrc2=s=160x90:r=12:d={duration_s},scale={width}:{height}:flags=neighbor"
    arguments += f" -f lavfi -i sine=r=32000:b=4:d={duration_s}"
    with TemporaryDirectory() as directory:
        for index, interval_s in enumerate(CUE_INTERVALS_S):
            Path(directory, f"{index}.srt").write_text(format_cues(duration_s, min(interval_s, duration_s)))
            arguments += f" -i {index}.srt"
        arguments += f" -map 0 -c:v {encoder} -bf 2 -b:v 250k -g 250 -sc_threshold 0"
        arguments += f" -force_key_frames {keyframes} {AUDIO_OPTIONS} -map 2 -map 3"
        arguments += " -c:s mov_text" if path.suffix == ".mp4" else " -c:s srt"
        subprocess.check_call(["ffmpeg", *arguments.split(), path.absolute()], cwd=directory)

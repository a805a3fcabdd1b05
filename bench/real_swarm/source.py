"""The film that the swarm serves, as FFmpeg and libtorrent see it."""

import os
import subprocess
from bisect import bisect_left, bisect_right
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import libtorrent
from harness import run_command

from .options import Options
from .release_film import write_release_film

# A segment's start is on the frame grid, so it can differ from its keyframe's timestamp by less than a frame.
TIME_TOLERANCE_S = 0.03


@dataclass(frozen=True)
class Source:
    path: Path
    size: int
    metainfo: dict[bytes, Any]
    # The video packets' times from the first, in ascending order, and the file offset of each.
    times_s: list[float]
    offsets: list[int]
    keyframe_times_s: list[float]

    @property
    def duration_s(self) -> int:
        return round(self.times_s[-1])

    @property
    def bytes_per_s(self) -> float:
        return self.size / self.duration_s

    def find_keyframe_time_s(self, time_s: float) -> float:
        """Return the time of the last keyframe at or before time_s."""
        return self.keyframe_times_s[bisect_right(self.keyframe_times_s, time_s + TIME_TOLERANCE_S) - 1]

    def count_needed_bytes(self, start_s: float, end_s: float) -> int:
        """Return the size of the pieces with the video from the keyframe before start_s until end_s."""
        first = bisect_left(self.times_s, self.find_keyframe_time_s(start_s))
        offsets = self.offsets[first : bisect_left(self.times_s, end_s - TIME_TOLERANCE_S)]
        piece_size: int = self.metainfo[b"info"][b"piece length"]
        return (max(offsets) // piece_size - min(offsets) // piece_size + 1) * piece_size

    def encode_torrent(self, tracker_url: str | None = None) -> bytes:
        return bytes(libtorrent.bencode(self.metainfo | ({b"announce": tracker_url} if tracker_url else {})))


def prepare_film(options: Options) -> Path:
    """Return the path of options.film, after generating it if it is a standard film that is not cached."""
    if options.film not in ("synthetic", "release"):
        return Path(options.film).resolve()
    path = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "playhead-sim", f"{options.film}.mkv")
    if not path.exists():
        print(f"generating {path}", flush=True)
        path.parent.mkdir(parents=True, exist_ok=True)
        partial_path = path.with_suffix(".partial.mkv")
        if options.film == "release":
            write_release_film(partial_path)
        else:
            run_command(options.simulator, "film", partial_path, "--seed", "7")
        partial_path.rename(path)
    return path


def load_source(path: Path, piece_size: int) -> Source:
    command = "ffprobe -v fatal -select_streams v:0 -show_entries packet=pts_time,pos,flags -of csv=p=0".split()
    rows = (line.split(",") for line in subprocess.check_output([*command, path], text=True).split())
    packets = sorted((float(time_s), int(offset), "K" in flags) for time_s, offset, flags, *_ in rows)
    first_s = packets[0][0]

    files = libtorrent.file_storage()
    libtorrent.add_files(files, str(path))
    creator = libtorrent.create_torrent(files, piece_size, libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(creator, str(path.parent))
    return Source(
        path=path,
        size=path.stat().st_size,
        metainfo=creator.generate(),
        times_s=[time_s - first_s for time_s, _, _ in packets],
        offsets=[offset for _, offset, _ in packets],
        keyframe_times_s=[time_s - first_s for time_s, _, is_keyframe in packets if is_keyframe],
    )

"""Source files and their reference segments."""

import struct
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .process import format_options, get_binary, run_command


@dataclass(frozen=True)
class Film:
    path: Path
    # The back end for compute_reference: "simulated" or "x264".
    encoder: str

    def compute_reference(self, rendition: str, index: int | None, is_scanned: bool = False) -> bytes:
        """Return the output of `playhead reference`; an index of None selects the init segment."""
        selection = ["--init"] if index is None else ["--index", str(index)]
        selection += ["--scan"] if is_scanned else []
        options = format_options({"rendition": rendition, "encoder": self.encoder})
        return run_command(get_binary("playhead"), "reference", self.path, *options, *selection)


def make_synthetic_film(path: Path, **options: Any) -> Film:
    """Write a film for the simulated encoder, by default 10 minutes in 30 MB. options go to `playhead-sim film`."""
    defaults = {"duration_s": 600, "size_bytes": 30_000_000}
    run_command(get_binary("playhead-sim"), "film", path, *format_options(defaults | options))
    return Film(path, "simulated")


def make_sample_film(path: Path, duration_s: float = 60, size: str = "854x480") -> Film:
    """Write a 24 fps H.264 test pattern (keyframes every 2 s) with an AAC tone. The suffix selects the container."""
    arguments = (
        f"-v error -y -f lavfi -i testsrc2=size={size}:rate=24 -f lavfi -i sine=frequency=440:sample_rate=48000"
        f" -t {duration_s} -c:v libx264 -preset superfast -crf 30 -g 48 -pix_fmt yuv420p -c:a aac -ac 2"
    )
    run_command("ffmpeg", *arguments.split(), path)
    return Film(path, "x264")


def make_pgs_subtitles(end_s: int) -> bytes:
    """Return a white rectangle of 320x40 at (160, 280) on a canvas of 640x360, from 1 s to end_s."""

    def make_display_set(time_s: int, segments: list[tuple[int, bytes]]) -> bytes:
        segments = [*segments, (0x80, b"")]
        return b"".join(
            struct.pack(">2sIIBH", b"PG", time_s * 90_000, 0, kind, len(body)) + body for kind, body in segments
        )

    composition = struct.pack(">HHBH", 640, 360, 0x10, 0)
    rows = struct.pack(">BHBH", 0, 0xC000 | 320, 1, 0) * 40
    visible = [
        (0x16, composition + struct.pack(">BBBBHBBHH", 0x80, 0, 0, 1, 0, 0, 0, 160, 280)),
        (0x14, bytes([0, 0, 1, 235, 128, 128, 255])),
        (0x15, struct.pack(">HBBBHHH", 0, 0, 0xC0, 0, len(rows) + 4, 320, 40) + rows),
    ]
    return make_display_set(1, visible) + make_display_set(end_s, [(0x16, composition + bytes(4))])

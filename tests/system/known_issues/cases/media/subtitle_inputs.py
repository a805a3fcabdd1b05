"""Builds subtitle files from (start_s, end_s) pairs."""

import random
import struct


def format_time(time_s, separator=","):
    time_ms = round(time_s * 1000)
    return f"{time_ms // 3600000:02}:{time_ms // 60000 % 60:02}:{time_ms // 1000 % 60:02}{separator}{time_ms % 1000:03}"


def build_subrip(intervals, texts=None):
    return "".join(
        f"{index + 1}\n{format_time(start_s)} -->"
        f" {format_time(end_s)}\n{texts[index] if texts else f'Line {index}'}\n\n"
        for index, (start_s, end_s) in enumerate(intervals)
    )


def build_pgs(intervals, width=200, height=20, run_size=20):
    """Each cue is a bitmap of random runs of `run_size` pixels on a canvas of 720x576."""
    generator, stream = random.Random(1), b""

    def build_segment(time_s, segment_type, payload):
        return b"PG" + struct.pack(">IIBH", round(time_s * 90000), 0, segment_type, len(payload)) + payload

    window = struct.pack(">BBHHHH", 1, 0, 40, 400, width, height)
    for index, (start_s, end_s) in enumerate(intervals):
        rows = b"".join(
            b"".join(bytes([0, 0x80 | run_size, generator.randint(1, 2)]) for _ in range(width // run_size)) + b"\0\0"
            for _ in range(height)
        )
        stream += build_segment(
            start_s, 0x16, struct.pack(">HHBHBBBBHBBHH", 720, 576, 0x10, 2 * index, 0x80, 0, 0, 1, 0, 0, 0, 40, 400)
        )
        stream += build_segment(start_s, 0x17, window) + build_segment(
            start_s, 0x14, bytes([0, 0, 1, 235, 128, 128, 255, 2, 16, 128, 128, 255])
        )
        stream += build_segment(
            start_s, 0x15, b"\0\0\0\xc0" + (len(rows) + 4).to_bytes(3, "big") + struct.pack(">HH", width, height) + rows
        )
        stream += build_segment(start_s, 0x80, b"") + build_segment(
            end_s, 0x16, struct.pack(">HHBHBBBB", 720, 576, 0x10, 2 * index + 1, 0, 0, 0, 0)
        )
        stream += build_segment(end_s, 0x17, window) + build_segment(end_s, 0x80, b"")
    return stream

"""Where an MP4 file's audio changes to its second sample entry, the rest of that segment is silent.

The AAC track changes from stereo to 5.1 at 9 s, as in recordings that were joined without encoding. With --video
the H.264 track changes its parameter sets instead, which passes. --control has the same configuration in both
entries.
"""

import struct
import sys

import numpy

from media_harness import (
    IS_CONTROL,
    decode_audio,
    decode_thumbnails,
    join_segments,
    list_reference_mismatches,
    measure_levels,
    run_check,
    run_ffmpeg,
    serve_tracks,
    write_file,
)

IS_VIDEO = "--video" in sys.argv
PARENT_TYPES = (b"moov", b"trak", b"mdia", b"minf", b"stbl")


def list_boxes(data):
    offset = 0
    while offset < len(data):
        size = int.from_bytes(data[offset : offset + 4], "big")
        yield data[offset + 4 : offset + 8], data[offset + 8 : offset + size]
        offset += size


def find_sample_table(data):
    """Returns the boxes in `stbl` of the first track."""
    for box_type in PARENT_TYPES:
        data = next(content for name, content in list_boxes(data) if name == box_type)
    return dict(list_boxes(data))


def replace_boxes(data, replacements):
    """Replaces the first box of each type in `replacements`."""
    output = b""
    for box_type, content in list_boxes(data):
        content = (
            replace_boxes(content, replacements) if box_type in PARENT_TYPES else replacements.pop(box_type, content)
        )
        output += struct.pack(">I", 8 + len(content)) + box_type + content
    return output


def build_film():
    video = "-f lavfi -i testsrc2=s=320x180:r=25:d={} -c:v libx264 -preset veryfast -g 50 -bf 0"
    audio = "-f lavfi -i anoisesrc=r=48000:d={}:a=0.3:seed=1 -c:a aac -aac_coder fast"
    variants = ["-profile:v high", "-profile:v baseline"] if IS_VIDEO else ["-ac 2", "-ac 6"]
    tables = [
        find_sample_table(
            run_ffmpeg(
                f"{(video if IS_VIDEO else audio).format(9)} {variants[0 if IS_CONTROL else index]}", f"{index}.mp4"
            ).read_bytes()
        )
        for index in (0, 1)
    ]
    write_file("list.txt", "file 0.mp4\nfile 1.mp4\n")
    run_ffmpeg((audio if IS_VIDEO else video).format(18), "other.mp4")
    data = run_ffmpeg(
        "-f concat -auto_convert 0 -i list.txt -i other.mp4 -map 0 -map 1 -c copy", "joined.mp4"
    ).read_bytes()
    table, first_sample_count = find_sample_table(data), int.from_bytes(tables[0][b"stsz"][8:12], "big")
    # Each sample becomes a chunk of its own, so that the second entry can begin at any sample.
    counts = {chunk: count for chunk, count, _ in struct.iter_unpack(">III", table[b"stsc"][8:])}
    sizes, offsets, count = struct.iter_unpack(">I", table[b"stsz"][12:]), [], 0
    for chunk, (offset,) in enumerate(struct.iter_unpack(">I", table[b"stco"][8:]), 1):
        for _ in range(count := counts.get(chunk, count)):
            offsets.append(offset)
            offset += next(sizes)[0]
    return write_file(
        "release/film.mp4",
        replace_boxes(
            data,
            {
                b"stsd": struct.pack(">II", 0, 2) + tables[0][b"stsd"][8:] + tables[1][b"stsd"][8:],
                b"stsc": struct.pack(">8I", 0, 2, 1, 1, 1, first_sample_count + 1, 1, 2),
                b"stco": struct.pack(f">II{len(offsets)}I", 0, len(offsets), *offsets),
            },
        ),
    )


def check_film():
    path, rendition = build_film(), "360p" if IS_VIDEO else "audio-0"
    viewing, replies = serve_tracks(path, ["360p", "audio-0"])
    mismatches = list_reference_mismatches(path, rendition, replies[rendition])
    paths = path, join_segments(viewing, rendition, replies[rendition])
    if IS_VIDEO:
        wrong_s = (
            sum(numpy.abs(expected - served).mean() > 10 for expected, served in zip(*map(decode_thumbnails, paths)))
            / 25
        )
    else:
        wrong_s = (
            sum(
                served < expected / 10
                for expected, served in zip(*(measure_levels(decode_audio(each)) for each in paths))
            )
            / 50
        )
    return (
        not mismatches and wrong_s < 0.1,
        (
            f"expected no segment of {rendition} to differ from the reference and FFmpeg's output throughout; "
            f"got differences at indexes {mismatches} and {wrong_s} s that are missing or wrong"
        ),
    )


run_check(check_film)

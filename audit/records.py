"""The record files, version 4: one JSON object per line, each with `type` and `time`."""

import hashlib
import json
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]

FORMAT_VERSION = 4
RECORDS_FILE_NAME = "records.jsonl"
HOST_LOG_FILE_NAME = "host.log"
INIT_SEGMENT_INDEX = -1
SOURCE_RENDITION = "source"
# Stands for the film's own file where a rendition is expected. Its indexes are byte offsets.
ORIGINAL_FILE = "original"
SOURCE_CHUNK_SIZE = 1 << 20
CHUNK_PROFILE = "source"


class SegmentKey(NamedTuple):
    film: str
    rendition: str
    segment_index: int


class StoredFile(NamedTuple):
    """A segment, or a chunk of a film's source, whose profile is CHUNK_PROFILE."""

    film: str
    rendition: str
    segment_index: int
    profile: str
    digest: str

    def get_key(self) -> SegmentKey:
        return SegmentKey(self.film, self.rendition, self.segment_index)


class SpanKey(NamedTuple):
    """Consecutive segments of a rendition, or a byte range of ORIGINAL_FILE."""

    film: str
    rendition: str
    begin: int
    end: int


def is_transcode(rendition: str) -> bool:
    return rendition[0].isdigit()


def remove_source_id(profile: str) -> str:
    """A chunk's profile ends in its source id, unless an earlier release has stored it. Each film has one source."""
    return CHUNK_PROFILE if profile.startswith(f"{CHUNK_PROFILE}+") else profile


def is_chunk(key: SegmentKey) -> bool:
    return key.rendition.startswith("file-")


def get_segment_key(record: Json) -> SegmentKey:
    return SegmentKey(record["film"], record["rendition"], record["index"])


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:24]


def list_boxes(content: bytes, name: bytes, begin: int, end: int) -> Iterator[tuple[int, int]]:
    """Yield the range of each MP4 box of that name, among the boxes from begin to end."""
    while begin < end and (size := int.from_bytes(content[begin : begin + 4], "big")) >= 8:
        if content[begin + 4 : begin + 8] == name:
            yield begin, begin + size
        begin += size


def compute_payload_digest(content: bytes) -> str:
    """Return the digest of the samples in fragmented MP4, each of whose track runs has a data offset and sizes."""
    payloads = []
    for fragment, fragment_end in list_boxes(content, b"moof", 0, len(content)):
        for track, track_end in list_boxes(content, b"traf", fragment + 8, fragment_end):
            for run, run_end in list_boxes(content, b"trun", track + 8, track_end):
                flags, sample_count, offset = struct.unpack_from(">IIi", content, run + 8)
                # The entries end the box. Each has a field for each of these flags, and 0x100 precedes the size.
                field_count = (flags & 0xF00).bit_count()
                fields = struct.unpack_from(
                    f">{sample_count * field_count}I", content, run_end - 4 * sample_count * field_count
                )
                size = sum(fields[bool(flags & 0x100) :: field_count or 1])
                payloads.append(content[fragment + offset : fragment + offset + size])
    return compute_digest(b"".join(payloads))


def read_records(path: Path) -> list[Json]:
    """Return the complete lines' records, so that a file can be read while it grows."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


class Recorder:
    """Appends records from any thread, on a clock that ignores changes of the system time.

    The clock equals Unix time when the first Recorder of output_directory is created after a boot.
    """

    def __init__(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        offset_path = output_directory / f"clock-offset-{boot_id}"
        if not offset_path.exists():
            offset_path.write_text(str(time.time() - time.monotonic()))
        self._clock_offset_s = float(offset_path.read_text())
        self.path = output_directory / RECORDS_FILE_NAME
        self._file = self.path.open("ab", buffering=0)

    def get_time(self) -> float:
        return time.monotonic() + self._clock_offset_s

    def get_clock_error_s(self) -> float:
        """Return how far the system time is ahead of this clock."""
        return time.time() - self.get_time()

    def sleep_until(self, deadline: float) -> None:
        time.sleep(max(0, deadline - self.get_time()))

    def write_record(self, record_type: str, **fields: Any) -> Json:
        record = {"type": record_type, "time": self.get_time(), **fields}
        self._file.write(json.dumps(record, separators=(",", ":")).encode() + b"\n")
        return record

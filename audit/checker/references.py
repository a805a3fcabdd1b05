"""The expected bytes of segments, from `playhead reference` of the release that has their profile."""

import json
import os
import subprocess
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import NamedTuple

from audit.client.probes import RANGE_SLICES
from audit.records import (
    INIT_SEGMENT_INDEX,
    ORIGINAL_FILE,
    Json,
    SegmentKey,
    SpanKey,
    compute_digest,
    compute_payload_digest,
    read_records,
)

# A profile, and a segment or consecutive segments.
ReferenceKey = tuple[str, SegmentKey | SpanKey]


class PrefixKey(NamedTuple):
    profile: str
    key: SegmentKey | SpanKey
    size: int


class Expectations(NamedTuple):
    # The results of describe_content().
    segments: dict[ReferenceKey, Json]
    # The digests of ranges of the films' own files.
    file_ranges: dict[SpanKey, str]
    file_sizes: dict[str, int]
    # The digests of the bytes that cut replies must have had.
    prefixes: dict[PrefixKey, str]


def describe_content(content: bytes) -> Json:
    """Return the digest of content, and the digest and Content-Range for each Range header that the client sends."""
    ranges = {}
    for header, selection in RANGE_SLICES.items():
        begin, end, _ = selection.indices(len(content))
        ranges[header] = [compute_digest(content[selection]), f"bytes {begin}-{end - 1}/{len(content)}"]
    return {"digest": compute_digest(content), "payload_digest": compute_payload_digest(content), "ranges": ranges}


class References:
    """The cache is keyed by profile and film content, so it also shows a build that changes bytes within a profile."""

    def __init__(
        self, bin_directories: list[Path], encoder_options: list[str], film_paths: dict[str, Path], cache_path: Path
    ) -> None:
        workers = [directory / "playhead-worker" for directory in bin_directories]
        self._workers = {
            subprocess.check_output([worker, "profile", *encoder_options], text=True).strip(): worker
            for worker in workers
        }
        self._encoder_options = encoder_options
        self._film_paths = film_paths
        self._cache_path = cache_path

    def compute_expectations(
        self, keys: Iterable[ReferenceKey], file_ranges: Iterable[SpanKey], prefixes: Iterable[PrefixKey]
    ) -> Expectations:
        sizes = {film: path.stat().st_size for film, path in self._film_paths.items()}
        digests = {key: compute_digest(self._read_file_range(key)) for key in set(file_ranges)}
        prefix_digests = {item: compute_digest(self._read_content(item[:2])[: item.size]) for item in set(prefixes)}
        return Expectations(self._describe_segments(set(keys)), digests, sizes, prefix_digests)

    def _describe_segments(self, keys: set[ReferenceKey]) -> dict[ReferenceKey, Json]:
        names = {
            key: json.dumps([key[0], compute_file_digest(self._film_paths[key[1].film]), *key[1][1:]]) for key in keys
        }
        with self._cache_path.open("a", buffering=1) as file, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            descriptions = {record["name"]: record for record in read_records(self._cache_path)}
            missing_keys = [key for key in keys if names[key] not in descriptions]
            for key, description in zip(missing_keys, pool.map(self._compute_reference, missing_keys)):
                descriptions[names[key]] = description
                print(json.dumps({"name": names[key], **description}), file=file)
        return {key: descriptions[name] for key, name in names.items()}

    def _read_file_range(self, key: SpanKey) -> bytes:
        assert key.rendition == ORIGINAL_FILE
        with self._film_paths[key.film].open("rb") as file:
            file.seek(key.begin)
            return file.read(key.end - key.begin)

    def _compute_reference(self, reference_key: ReferenceKey) -> Json:
        return describe_content(self._read_content(reference_key))

    def _read_content(self, reference_key: ReferenceKey) -> bytes:
        profile, key = reference_key
        if isinstance(key, SpanKey) and key.rendition == ORIGINAL_FILE:
            return self._read_file_range(key)
        indexes = range(key.begin, key.end) if isinstance(key, SpanKey) else [key.segment_index]
        command = [str(self._workers[profile]), "reference", str(self._film_paths[key.film]), *self._encoder_options]
        command += ["--rendition", key.rendition]
        selections = (["--init"] if index == INIT_SEGMENT_INDEX else ["--index", str(index)] for index in indexes)
        return b"".join(subprocess.check_output([*command, *selection]) for selection in selections)


@cache
def compute_file_digest(path: Path) -> str:
    return compute_digest(path.read_bytes())

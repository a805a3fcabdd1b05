"""The expected bytes of segments, from `playhead reference`."""

import json
import os
import subprocess
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.client.probes import RANGE_SLICES
from audit.records import INIT_SEGMENT_INDEX, ORIGINAL_FILE, Json, SegmentKey, SpanKey, compute_digest, read_records


def describe_content(content: bytes) -> Json:
    """Return the digest of content, and the digest and Content-Range for each Range header that the client sends."""
    ranges = {}
    for header, selection in RANGE_SLICES.items():
        begin, end, _ = selection.indices(len(content))
        ranges[header] = [compute_digest(content[selection]), f"bytes {begin}-{end - 1}/{len(content)}"]
    return {"digest": compute_digest(content), "ranges": ranges}


class References:
    def __init__(self, playhead_binary: Path, sources: dict[str, list[str]], cache_path: Path) -> None:
        """sources maps a film id to its arguments of `playhead reference`: the file and the encoder's options."""
        self._playhead_binary = playhead_binary
        self._sources = sources
        self._cache_path = cache_path

    def describe_segments(self, keys: Iterable[SegmentKey]) -> dict[SegmentKey, Json]:
        """Return describe_content() of at least the segments in keys."""
        with self._cache_path.open("a", buffering=1) as cache, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            descriptions = {SegmentKey(*record["key"]): record for record in read_records(self._cache_path)}
            missing_keys = sorted(set(keys) - descriptions.keys())
            for key, description in zip(missing_keys, pool.map(self._compute_reference, missing_keys)):
                descriptions[key] = description
                print(json.dumps({"key": key, **description}), file=cache)
        return descriptions

    def compute_span_digests(self, keys: Iterable[SpanKey]) -> dict[SpanKey, str]:
        distinct_keys = set(keys)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            return dict(zip(distinct_keys, pool.map(lambda key: compute_digest(self._read_span(key)), distinct_keys)))

    def _read_span(self, key: SpanKey) -> bytes:
        if key.rendition != ORIGINAL_FILE:
            indexes = range(key.begin, key.end)
            return b"".join(self._make_segment(SegmentKey(key.film, key.rendition, index)) for index in indexes)
        with open(self._sources[key.film][0], "rb") as file:
            file.seek(key.begin)
            return file.read(key.end - key.begin)

    def _compute_reference(self, key: SegmentKey) -> Json:
        return describe_content(self._make_segment(key))

    def _make_segment(self, key: SegmentKey) -> bytes:
        arguments = ["reference", *self._sources[key.film], "--rendition", key.rendition]
        arguments += ["--init"] if key.segment_index == INIT_SEGMENT_INDEX else ["--index", str(key.segment_index)]
        return subprocess.check_output([self._playhead_binary, *arguments])

"""P1: served and stored bytes equal the reference."""

from collections.abc import Iterator

from audit.checker.history import History, Violation
from audit.records import Json, SegmentKey, get_segment_key

# Objects that are stored like segments, but have no reference.
NON_SEGMENT_RENDITIONS = ("index", "poster")


def list_served_requests(history: History) -> list[Json]:
    requests = history.list_requests("segment", "init")
    return [request for request in requests if request["method"] == "GET" and request["status"] in (200, 206)]


def list_stored_segments(history: History) -> set[tuple[str, SegmentKey, str]]:
    """Return the host, key and digest of every inventoried segment that no fault has damaged."""
    damaged = {(damage["host"], damage["digest"]) for damage in history.list_records("damage")}
    return {
        (inventory["host"], SegmentKey(film, rendition, index), digest)
        for inventory in history.list_records("inventory")
        for film, rendition, index, digest in inventory["segments"]
        if rendition not in NON_SEGMENT_RENDITIONS and (inventory["host"], digest) not in damaged
    }


def list_compared_keys(history: History) -> set[SegmentKey]:
    return set(map(get_segment_key, list_served_requests(history))) | {
        key for _, key, _ in list_stored_segments(history)
    }


def check_content(history: History, references: dict[SegmentKey, Json]) -> Iterator[Violation]:
    for request in list_served_requests(history):
        reference = references[get_segment_key(request)]
        is_partial = request["status"] == 206
        expected = reference["ranges"].get(request.get("range")) if is_partial else [reference["digest"], None]
        if [request.get("digest"), request["headers"].get("Content-Range")] != expected:
            yield Violation("wrong_bytes_served", request | {"expected": expected})
    for host, key, digest in sorted(list_stored_segments(history)):
        if digest != references[key]["digest"]:
            yield Violation("wrong_bytes_stored", {"host": host, "key": key, "digest": digest})

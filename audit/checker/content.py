"""P1: served and stored bytes equal the reference, and a seek starts where it may."""

from collections.abc import Iterator

from audit.checker.history import History, Violation
from audit.client.film import ROUNDING_ERROR_S
from audit.records import Json, SegmentKey, SpanKey, get_segment_key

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


def list_served_spans(history: History) -> list[tuple[Json, SpanKey]]:
    requests = history.list_requests("link_media")
    return [(request, SpanKey(*request["span"])) for request in requests if request["status"] in (200, 206)]


def check_link_content(history: History, span_digests: dict[SpanKey, str]) -> Iterator[Violation]:
    for request, key in list_served_spans(history):
        if request.get("digest") != span_digests[key]:
            yield Violation("wrong_bytes_on_link", request | {"expected": span_digests[key]})


def check_seek_points(history: History) -> Iterator[Violation]:
    """The reply is a seek point within the range. Only if there is none, it is the position that was asked for."""
    timelines = {timeline["film"]: timeline for timeline in history.list_records("timeline")}
    for request in history.list_requests("seek_point"):
        if request["status"] != 200:
            continue
        query, reply, timeline = request["query"], request["reply"], timelines[request["film"]]
        starts_s = timeline["segment_starts_s"]
        # The distance of each seek point from the range, which is negative within it.
        distances_s = {
            index: max(query["min_s"] - starts_s[index], starts_s[index] - query["max_s"])
            for index in timeline["seek_points"]
        }
        is_allowed_seek_point = (
            distances_s.get(reply["index"], 1) < ROUNDING_ERROR_S
            and abs(reply["position_s"] - starts_s[reply["index"]]) < ROUNDING_ERROR_S
        )
        is_allowed_exact = min(distances_s.values()) > -ROUNDING_ERROR_S and reply["position_s"] == query["position_s"]
        if not is_allowed_seek_point and not is_allowed_exact:
            yield Violation("wrong_seek_point", request)

"""P1: served and stored bytes equal the reference, and a seek starts where it may."""

from collections.abc import Iterator

from audit.checker.copies import list_damaged_digests, list_inventory_files
from audit.checker.history import History, Violation
from audit.checker.references import Expectations, ReferenceKey
from audit.client.film import ROUNDING_ERROR_S
from audit.records import CHUNK_PROFILE, ORIGINAL_FILE, Json, SpanKey, StoredFile, get_segment_key

# Objects that are stored like segments, but have no reference.
NON_SEGMENT_RENDITIONS = ("index", "poster", "thumbnails-")


def list_served_requests(history: History) -> list[Json]:
    requests = history.list_requests("segment", "init")
    return [request for request in requests if request["method"] == "GET" and request["status"] in (200, 206)]


def list_served_spans(history: History) -> list[tuple[Json, SpanKey]]:
    requests = history.list_requests("link_media")
    return [(request, SpanKey(*request["span"])) for request in requests if request["status"] in (200, 206)]


def list_stored_segments(history: History) -> set[tuple[str, StoredFile]]:
    """Return every inventoried segment that no fault has damaged, with its host."""
    damaged_digests = list_damaged_digests(history)
    return {
        (inventory["host"], file)
        for inventory in history.list_records("inventory")
        for file in list_inventory_files(inventory)
        if file.profile != CHUNK_PROFILE
        and not file.rendition.startswith(NON_SEGMENT_RENDITIONS)
        and file.digest not in damaged_digests
    }


def list_reference_keys(history: History) -> set[ReferenceKey]:
    keys: set[ReferenceKey] = {(file.profile, file.get_key()) for _, file in list_stored_segments(history)}
    keys.update((request["profile"], get_segment_key(request)) for request in list_served_requests(history))
    keys.update((record["profile"], get_segment_key(record)) for record in history.list_records("resumed_segment"))
    keys.update((item["profile"], key) for item, key in list_served_spans(history) if key.rendition != ORIGINAL_FILE)
    return keys


def check_content(history: History, expectations: Expectations) -> Iterator[Violation]:
    """A viewing gets only bytes of the profile with which it was opened."""
    for request in list_served_requests(history):
        reference = expectations.segments[request["profile"], get_segment_key(request)]
        is_partial = request["status"] == 206
        expected = reference["ranges"].get(request.get("range")) if is_partial else [reference["digest"], None]
        if [request.get("digest"), request["headers"].get("Content-Range")] != expected:
            yield Violation("wrong_bytes_served", request | {"expected": expected})
    for host, file in sorted(list_stored_segments(history)):
        if file.digest != expectations.segments[file.profile, file.get_key()]["digest"]:
            yield Violation("wrong_bytes_stored", {"host": host, "file": file})


def check_link_content(history: History, expectations: Expectations) -> Iterator[Violation]:
    for request, key in list_served_spans(history):
        actual = [request.get("digest"), request["headers"].get("Content-Range")]
        if request.get("is_retimed"):
            actual, expected = [request["payload_digest"]], [
                expectations.segments[request["profile"], key]["payload_digest"]
            ]
        elif key.rendition != ORIGINAL_FILE:
            expected = [expectations.segments[request["profile"], key]["digest"], None]
        else:
            content_range = f"bytes {key.begin}-{key.end - 1}/{expectations.file_sizes[key.film]}"
            expected = [expectations.file_ranges[key], content_range]
        if actual != expected:
            yield Violation("wrong_bytes_on_link", request | {"expected": expected})
    for opening in history.list_requests("open_link"):
        size = expectations.file_sizes[opening["film"]]
        if opening["status"] == 200 and opening["body"].get("original") and opening["reply"]["size_bytes"] != size:
            yield Violation("wrong_bytes_on_link", opening | {"expected": size})


def check_seek_points(history: History) -> Iterator[Violation]:
    """The reply is a seek point within the range. Only if there is none, it is the position that was asked for."""
    timelines = {(item["film"], item["profile"]): item for item in history.list_records("timeline")}
    for request in history.list_requests("seek_point"):
        if request["status"] != 200:
            continue
        query, reply, timeline = request["query"], request["reply"], timelines[request["film"], request["profile"]]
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

"""A reply that is cut short has a prefix of the right bytes, and a streamed segment is cut only for a cause."""

from collections.abc import Iterator

from audit.checker.history import CLOCK_TOLERANCE_S, History, Violation
from audit.checker.progress import FAILOVER_S
from audit.checker.references import Expectations, PrefixKey
from audit.records import Json, SegmentKey, SpanKey, get_segment_key

# The default of edge.hold_timeout_s.
HOLD_TIMEOUT_S = 7


def list_cut_replies(history: History) -> list[tuple[Json, PrefixKey]]:
    """A range of a segment has no reference for its prefixes."""
    replies = []
    for request in history.list_requests("segment", "link_media"):
        if (
            (cut := request.get("cut"))
            and not request.get("is_retimed")
            and cut["status"] in ((200, 206) if "span" in request else (200,))
        ):
            key: SegmentKey | SpanKey = SpanKey(*request["span"]) if "span" in request else get_segment_key(request)
            replies.append((request, PrefixKey(request.get("profile", ""), key, cut["size"])))
    return replies


def check_cut_replies(history: History, expectations: Expectations) -> Iterator[Violation]:
    for request, key in list_cut_replies(history):
        if request["cut"]["digest"] != expectations.prefixes[key]:
            yield Violation("wrong_bytes_served", request | {"expected": expectations.prefixes[key]})
    for record in history.list_records("resumed_segment"):
        if record["digest"] != expectations.segments[record["profile"], get_segment_key(record)]["digest"]:
            yield Violation("wrong_bytes_resumed", record)


def count_streams_across_failed_jobs(history: History) -> int:
    """Count the complete streamed replies whose segment's job failed after their first bytes."""
    failures = [event for event in history.list_records("job_failed") if "index" in event]
    return sum(
        any(
            request["answered_at"] < failure["time"] < request["time"]
            and get_segment_key(failure) == get_segment_key(request)
            for failure in failures
        )
        for request in history.list_requests("segment")
        if "Playhead-Streamed" in request.get("headers", {})
    )


def is_cut_for_cause(history: History, request: Json) -> bool:
    """Return whether request is for a streamed segment, and something that refuses a held request has happened."""
    if not request.get("cut", {}).get("is_streamed"):
        return False
    start, end = request["start"], request["time"] + CLOCK_TOLERANCE_S
    return (
        end - start > HOLD_TIMEOUT_S
        or bool(history.list_faults(start - FAILOVER_S, end))
        or any(
            other["viewer"] == request["viewer"]
            and other["start"] < end
            and (other["kind"] == "close" or other["body"]["generation"] > request["generation"])
            for other in history.list_requests("statement", "close")
        )
        or any(
            start < event["time"] < end and get_segment_key(event) == get_segment_key(request)
            for event in history.list_records("segment_discarded")
        )
        or any(start < event["time"] < end for event in list_throttlings(history, request))
    )


def list_throttlings(history: History, request: Json) -> list[Json]:
    """Return those of the runs of the request's rendition, which are refused with over_capacity."""
    run_ids = {
        change["run_id"]
        for change in history.list_records("placement_changed")
        if (change["film"], change["rendition"]) == (request["film"], request["rendition"])
    }
    return [event for event in history.list_records("run_throttled") if event["run_id"] in run_ids]

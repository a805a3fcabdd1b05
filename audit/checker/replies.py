"""P7: every request gets a well-formed reply within 15 s."""

from collections.abc import Iterator
from itertools import pairwise
from operator import itemgetter

from audit.checker.access import list_requests_after_revocation
from audit.checker.cut_replies import is_cut_for_cause
from audit.checker.fault_scope import FaultScope
from audit.checker.history import MOVE_LOG_DELAY_S, History, Violation
from audit.checker.member_state import is_device_lost
from audit.checker.streams import list_displaced_viewers
from audit.host.faults import OUTAGE_FAULTS
from audit.records import ORIGINAL_FILE, Json

MAX_HOLD_S = 15
# A host may suspect another for this long after an outage.
SUSPICION_LIFETIME_S = 5
# A request that takes longer has been held.
MAX_UNHELD_S = 1
OUTAGES = (*OUTAGE_FAULTS, "fleet_restart", "upgrade")


def list_outages(history: History, request: Json, start: float) -> list[Json]:
    faults = history.list_faults(start, request["time"])
    return [fault for fault in faults if fault.get("host") == request["host"] and fault["kind"] in OUTAGES]


def find_held_period(request: Json) -> tuple[float, float]:
    if request["kind"] == "link_media":
        _, rendition, begin, end = request["span"]
        # The body of a film's own file is streamed for as long as its bytes take.
        if rendition == ORIGINAL_FILE:
            return request["start"], request.get("answered_at", request["time"])
        # Each segment of a keyframe interval is held by itself.
        if end - begin > 1 and request["status"] == 200 and "longest_silence" in request:
            return request["longest_silence"][0], request["longest_silence"][1]
    return request["start"], request["time"]


def measure_hold_s(history: History, request: Json) -> float:
    """Return how long the request was held, without the time for which its host was paused or after it lost power."""
    start, answered_at = find_held_period(request)
    outages = list_outages(history, request, start)
    end = min([answered_at] + [fault["start"] for fault in outages if fault["kind"] == "power_loss"])
    pauses = [fault for fault in outages if fault["kind"] == "pause"]
    return float(end - start - sum(max(0, min(end, pause["time"]) - max(start, pause["start"])) for pause in pauses))


def is_retryable_refusal(request: Json) -> bool:
    reply, headers = request.get("reply", {}), request["headers"]
    has_headers = "Retry-After" in headers and headers.get("Cache-Control") == "no-store"
    has_body = reply.get("retryable") is True and {"error", "message"} <= reply.keys()
    return request["status"] == 503 and has_headers and (has_body or request["method"] == "HEAD")


def is_closed_for(request: Json, reason: str) -> bool:
    """The reply to HEAD has no body, and so can have any reason."""
    return bool(request["status"] == 410) and (
        request["method"] == "HEAD" or request.get("reply", {}).get("reason") == reason
    )


def has_moved(history: History, request: Json) -> bool:
    """Return whether request is refused because its film has really left the profile of its viewing."""
    # A link survives a move, except at a host of the earlier release.
    if request["kind"].startswith("link_") and not history.is_earlier_release(request["host"], request["time"]):
        return False
    return is_closed_for(request, "profile_changed") and any(
        (move["film"], move["previous_profile"]) == (request["film"], request.get("profile"))
        and move["time"] < request["time"] + MOVE_LOG_DELAY_S
        for move in history.list_records("film_moved")
    )


def is_being_indexed(history: History, request: Json) -> bool:
    """Return whether request asks for the activity of a film that has moved, and has none until it is indexed."""
    if (request["kind"], request["status"]) != ("film_activity", 404):
        return False
    events = [event for event in history.list_records("film_moved", "film_indexed") if event["film"] == request["film"]]
    return any(
        move["type"] == "film_moved"
        and move["time"] - MOVE_LOG_DELAY_S < request["time"] < index["time"] + MOVE_LOG_DELAY_S
        for move, index in pairwise(events)
    )


def find_close_times(history: History) -> dict[str, float]:
    """Return when each viewing was first closed, by its viewer or by a host that really was in a minority."""
    faults = FaultScope(history)
    closes = history.list_requests("close") + [
        request
        for request in history.list_records("request")
        if is_closed_for(request, "partition")
        and faults.is_in_minority(request["host"], request["start"] - SUSPICION_LIFETIME_S, request["time"])
    ]
    return {request["viewer"]: request["start"] for request in sorted(closes, key=itemgetter("start"), reverse=True)}


def check_replies(history: History) -> Iterator[Violation]:
    close_times = find_close_times(history)
    # Only a viewer's own close may end its held requests with an error that is not retryable.
    closing_viewers = {request["viewer"] for request in history.list_requests("close")}
    revoked_request_ids = set(map(id, list_requests_after_revocation(history)))
    displaced_viewers = list_displaced_viewers(history)
    for request in history.list_records("request"):
        is_revoked = id(request) in revoked_request_ids
        # check_cut_replies() judges a 416 for the rest of a segment.
        if request["kind"] == "readiness" or (request["kind"], request["status"]) == ("resume", 416):
            continue
        if request["time"] - request["start"] > MAX_HOLD_S and measure_hold_s(history, request) > MAX_HOLD_S:
            yield Violation("hold_exceeded", request)
        elif request["status"] == 0:
            # The client abandons statements after a short timeout.
            outages = list_outages(history, request, request.get("idle_since", request["start"]))
            is_cut = (is_revoked and "answered_at" in request) or is_cut_for_cause(history, request)
            if request["failure"] != "TimeoutError" and not outages and not is_cut:
                yield Violation("connection_failed", request)
        elif request["status"] >= 400 and not is_retryable_refusal(request):
            is_closed = request["time"] > close_times.get(request.get("viewer", ""), float("inf"))
            if request["kind"] == "segment" and request["time"] - request["start"] > MAX_UNHELD_S:
                is_closed = is_closed and request["viewer"] in closing_viewers
            is_displaced = request.get("viewer") in displaced_viewers and is_closed_for(request, "stream_limit")
            # check_pairings() judges unknown codes.
            is_unknown = ("code" in request and request["status"] == 404) or is_device_lost(history, request)
            is_ended = (is_closed or is_revoked or is_displaced or is_unknown) and request["status"] < 500
            if not (is_ended or has_moved(history, request) or is_being_indexed(history, request)):
                yield Violation("refusal_not_retryable", request)

"""P3: no bytes for a superseded generation."""

from collections import defaultdict
from collections.abc import Iterator

from audit.checker.durability import SaveTimes
from audit.checker.history import CLOCK_TOLERANCE_S, History, Violation
from audit.records import Json

# The limit for "at once".
REFUSAL_TIMEOUT_S = 3
# From the check of the generation for a fragment until a client has read it.
DELIVERY_TIMEOUT_S = 1
# Hosts may still avoid each other for this long after a fault.
RECONNECTION_TIMEOUT_S = 10


def list_superseded_requests(history: History) -> Iterator[tuple[Json, float]]:
    """Yield each segment request that ended after a higher generation was acknowledged, with the time of that."""
    acknowledgement_times: dict[str, list[float]] = defaultdict(list)
    for request in history.list_requests("open", "statement", "old_statement"):
        if request["status"] == 200:
            is_open = request["kind"] == "open"
            # Element G is the first time at which a generation above G was acknowledged.
            times = acknowledgement_times[request["reply"]["viewer_key"] if is_open else request["viewer"]]
            times += [request["time"]] * (request["reply" if is_open else "body"]["generation"] - len(times))
    for request in history.list_requests("segment"):
        times = acknowledgement_times[request["viewer"]]
        if request["generation"] < len(times) and times[request["generation"]] < request["time"]:
            yield request, times[request["generation"]]


def is_streamed(request: Json) -> bool:
    return "Playhead-Streamed" in request.get("headers", {}) or bool(request.get("cut", {}).get("is_streamed"))


def check_generations(history: History) -> Iterator[Violation]:
    saves = SaveTimes(history)
    for request, superseded_at in list_superseded_requests(history):
        evidence = request | {"superseded_at": superseded_at}
        is_answered = 200 <= request["status"] < 400
        if request["start"] > superseded_at:
            if is_answered or 200 <= request.get("cut", {}).get("status", 0) < 400:
                yield Violation("stale_request_answered", evidence)
        elif is_answered and saves.find_availability_time(request) > superseded_at + CLOCK_TOLERANCE_S:
            yield Violation("held_request_answered", evidence)
        elif is_streamed(request) and request.get("last_byte_time", 0) > superseded_at + DELIVERY_TIMEOUT_S:
            if not history.list_faults(superseded_at, request["time"]):
                yield Violation("stale_stream_continued", evidence)
        elif request["time"] > superseded_at + REFUSAL_TIMEOUT_S:
            if not history.list_faults(request["start"] - RECONNECTION_TIMEOUT_S, request["time"]):
                yield Violation("held_request_not_refused", evidence)

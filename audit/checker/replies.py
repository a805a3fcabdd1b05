"""P7: every request gets a well-formed reply within 15 s."""

from collections.abc import Iterator

from audit.checker.history import History, Violation
from audit.host.faults import PROCESS_FAULTS
from audit.records import Json

MAX_HOLD_S = 15
OUTAGES = (*PROCESS_FAULTS, "power_loss", "fleet_restart")


def list_outages(history: History, request: Json, start: float) -> list[Json]:
    faults = history.list_faults(start, request["time"])
    return [fault for fault in faults if fault.get("host") == request["host"] and fault["kind"] in OUTAGES]


def measure_hold_s(history: History, request: Json) -> float:
    """Return the request's duration, without the time for which its host was paused or after it lost power."""
    start = request["start"]
    outages = list_outages(history, request, start)
    end = min([request["time"]] + [fault["start"] for fault in outages if fault["kind"] == "power_loss"])
    pauses = [fault for fault in outages if fault["kind"] == "pause"]
    return float(end - start - sum(max(0, min(end, pause["time"]) - max(start, pause["start"])) for pause in pauses))


def is_retryable_refusal(request: Json) -> bool:
    reply, headers = request.get("reply", {}), request["headers"]
    has_headers = "Retry-After" in headers and headers.get("Cache-Control") == "no-store"
    has_body = reply.get("retryable") is True and {"error", "message"} <= reply.keys()
    return request["status"] == 503 and has_headers and (has_body or request["method"] == "HEAD")


def check_replies(history: History) -> Iterator[Violation]:
    close_times = {request["viewer"]: request["start"] for request in reversed(history.list_requests("close"))}
    for request in history.list_records("request"):
        if request["kind"] == "readiness":
            continue
        if request["time"] - request["start"] > MAX_HOLD_S and measure_hold_s(history, request) > MAX_HOLD_S:
            yield Violation("hold_exceeded", request)
        elif request["status"] == 0:
            # The client abandons statements after a short timeout.
            outages = list_outages(history, request, request.get("idle_since", request["start"]))
            if request["failure"] != "TimeoutError" and not outages:
                yield Violation("connection_failed", request)
        elif request["status"] >= 400 and not is_retryable_refusal(request):
            is_closed = request["time"] > close_times.get(request.get("viewer"), float("inf"))
            if not (is_closed and request["status"] < 500):
                yield Violation("refusal_not_retryable", request)

"""A member's oldest streams end once there are more than edge.max_streams_per_member, and no others do."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from audit.checker.history import History, Violation
from audit.records import Json

# The limit takes effect within about 15 s.
ENFORCEMENT_DELAY_S = 17
# A host that has restarted counts afresh, and so knows no order.
RECOVERY_S = 20
# Hosts report streams every 2 s.
ORDER_TOLERANCE_S = 2


@dataclass
class Stream:
    start: float
    # That of the last statement that was acknowledged.
    end: float
    refusal: Json | None = None


def is_over_limit(request: Json) -> bool:
    return bool(request["status"] == 410 and request.get("reply", {}).get("reason") == "stream_limit")


def list_streams(history: History) -> list[list[Stream]]:
    """Return the viewings that have stated that they play, for each member."""
    members = {
        opening["reply"]["viewer_key"]: opening.get("member")
        for opening in history.list_requests("open")
        if opening["status"] == 200
    }
    streams: dict[str | None, dict[str, Stream]] = defaultdict(dict)
    for request in history.list_requests("statement"):
        if request["body"]["state"] == "playing":
            own_streams = streams[members.get(request["viewer"])]
            stream = own_streams.setdefault(request["viewer"], Stream(request["start"], request["start"]))
            stream.end = request["start"] if request["status"] == 200 else stream.end
            stream.refusal = stream.refusal or (request if is_over_limit(request) else None)
    return [list(own_streams.values()) for own_streams in streams.values()]


def list_displaced_viewers(history: History) -> set[str]:
    """check_stream_limit() judges these."""
    return {stream.refusal["viewer"] for streams in list_streams(history) for stream in streams if stream.refusal}


def check_stream_limit(history: History) -> Iterator[Violation]:
    limit = max(client["max_stream_count"] for client in history.list_records("client"))
    for streams in list_streams(history):
        for stream in streams:
            others = [other for other in streams if other is not stream]
            has_fault = history.list_faults(stream.start - RECOVERY_S, (stream.refusal or {}).get("time", stream.end))
            if stream.refusal:
                rivals = [other for other in others if has_fault or other.start > stream.start - ORDER_TOLERANCE_S]
                if not 0 < limit <= sum(other.start < stream.refusal["time"] for other in rivals):
                    yield Violation("stream_ended_within_limit", stream.refusal)
                continue
            newer_count = sum(
                stream.start + ORDER_TOLERANCE_S < other.start < min(stream.end, other.end) - ENFORCEMENT_DELAY_S
                for other in others
            )
            if 0 < limit <= newer_count and not has_fault:
                yield Violation("stream_limit_exceeded", {"start": stream.start, "end": stream.end})

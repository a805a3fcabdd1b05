"""The causes that may change placement, derived from the client's record and the faults, not from logged causes."""

from collections import defaultdict
from typing import NamedTuple

from audit.checker.access import REVOCATION_DELAY_S, list_credentials, list_revocations
from audit.checker.durability import list_requests_for_lost_segments
from audit.checker.fault_scope import RESTARTS, FaultScope, list_viewing_hosts
from audit.checker.history import CLOCK_TOLERANCE_S, History
from audit.records import Json

# The longest time from a statement to its effect, and from the end of a fault to the last effect.
STATEMENT_EFFECT_S = 3
FAULT_EFFECT_S = 20
VIEWING_EXPIRY_S = 60
# If an edge has failed, the owner keeps its playheads for a lease of 13 s, which it checks every 2 s.
PLAYHEAD_LEASE_S = 15
# A heartbeat that is delayed by more than this may arrive over 1 s from the clocked position.
MAX_HEARTBEAT_DELAY_S = 0.5
# A replica that missed a close asks the others after 11 s without a statement, which it checks every 3 s.
CLOSE_PROPAGATION_S = 14


class Cause(NamedTuple):
    start: float
    end: float
    viewer: str | None
    renditions: set[str]


class Causes:
    def __init__(self, history: History) -> None:
        self._history = history
        self.faults = FaultScope(history)
        self._requests_for_lost_segments = list_requests_for_lost_segments(history)
        self._causes_by_film: dict[str, list[Cause]] = defaultdict(list)
        requests_by_viewer: dict[str, list[Json]] = defaultdict(list)
        for request in history.list_requests("open", "statement", "close"):
            if request["kind"] != "open":
                requests_by_viewer[request["viewer"]].append(request)
            elif request["status"] == 200:
                requests_by_viewer[request["reply"]["viewer_key"]].append(request)
            else:
                self._add_viewing(None, [request])
        for viewer, requests in requests_by_viewer.items():
            self._add_viewing(viewer, requests)
        self._add_links()
        self._add_revocations()

    def list_statement_causes(self, time: float, film: str) -> list[Cause]:
        return [cause for cause in self._causes_by_film[film] if cause.start <= time <= cause.end]

    def is_touched(self, film: str, hosts: list[str], time: float, since: float | None = None) -> bool:
        """Return whether a fault that is recent at time, or that followed since, touches film or any of hosts."""
        start = min(since or time, time - FAULT_EFFECT_S)
        return self.faults.is_film_touched(film, start, time) or self.faults.are_hosts_touched(hosts, start, time)

    def has_touched_viewing(self, film: str, time: float) -> bool:
        viewers = {cause.viewer or "" for cause in self._causes_by_film[film] if cause.start <= time}
        return any(self.faults.is_viewing_touched(viewer, time - FAULT_EFFECT_S, time) for viewer in viewers)

    def has_revealed_loss(self, time: float, film: str, rendition: str) -> bool:
        """Return whether a lost segment of rendition, or of the audio that its runs encode, was just requested."""
        return any(
            request["film"] == film
            and (request["rendition"] == rendition or request["rendition"].startswith("audio-"))
            and request["start"] - CLOCK_TOLERANCE_S <= time <= request["time"] + STATEMENT_EFFECT_S
            for request in self._requests_for_lost_segments
        )

    def was_stated(self, film: str, rendition: str) -> bool:
        return any(rendition in cause.renditions for cause in self._causes_by_film[film])

    def _add_links(self) -> None:
        """The host infers a plain link's statements from its requests, so each is a cause, and so is the expiry."""
        openings = [opening for opening in self._history.list_requests("open_link") if "rendition" in opening["body"]]
        requests = self._history.list_requests("link_media")
        for opening in openings:
            viewer = opening.get("reply", {}).get("viewer_key")
            for request in [opening, *(request for request in requests if request["viewer"] == viewer)]:
                start, end = request["start"] - CLOCK_TOLERANCE_S, request["time"] + STATEMENT_EFFECT_S
                for delay_s, lease_s in ((0, 0), (VIEWING_EXPIRY_S, PLAYHEAD_LEASE_S)):
                    cause = Cause(start + delay_s, end + delay_s + lease_s, viewer, {opening["body"]["rendition"]})
                    self._causes_by_film[opening["film"]].append(cause)

    def _add_revocations(self) -> None:
        """A revocation closes the viewings that it concerns."""
        for viewer, opening in list_credentials(self._history).items():
            for revocation in list_revocations(self._history, opening):
                end = revocation["time"] + REVOCATION_DELAY_S + STATEMENT_EFFECT_S
                cause = Cause(revocation["start"] - CLOCK_TOLERANCE_S, end, viewer, {opening["body"].get("rendition")})
                self._causes_by_film[opening["film"]].append(cause)

    def _add_viewing(self, viewer: str | None, requests: list[Json]) -> None:
        def add_cause(request: Json, renditions: set[str], delay_s: float = 0) -> None:
            start, end = request["start"] - CLOCK_TOLERANCE_S, request["time"] + STATEMENT_EFFECT_S
            if delay_s and self._history.list_faults(requests[0]["start"], end + delay_s):
                end += PLAYHEAD_LEASE_S
            self._causes_by_film[request["film"]].append(Cause(start + delay_s, end + delay_s, viewer, renditions))

        # The last acknowledged statement and those after it: a host may hold any of them.
        candidates: list[Json] = []
        for request in requests:
            statements = candidates + [request] if request["body"] else candidates
            if not candidates or not all(is_heartbeat(request, previous) for previous in candidates):
                add_cause(request, {statement["body"]["rendition"] for statement in statements})
            if request["status"] == 200 and not self._is_lost_close(request, requests[0]):
                for previous in candidates:
                    if request["time"] > previous["start"] + VIEWING_EXPIRY_S:
                        add_cause(previous, {previous["body"]["rendition"]}, VIEWING_EXPIRY_S)
                statements = statements[len(candidates) :]
            candidates = statements
        for previous in candidates:
            add_cause(previous, {previous["body"]["rendition"]}, VIEWING_EXPIRY_S)

    def _is_lost_close(self, request: Json, opening: Json) -> bool:
        """Return whether request is a close whose quorum restarted at once, after which the viewing can only expire."""
        if request["kind"] != "close":
            return False
        hosts = list_viewing_hosts(opening)
        restarted_hosts = hosts & {
            fault.get("host")
            for fault in self._history.list_faults(request["time"], request["time"] + CLOSE_PROPAGATION_S)
            if fault["kind"] in RESTARTS
        }
        return request["host"] in restarted_hosts and len(restarted_hosts) > len(hosts) / 2


def is_heartbeat(request: Json, previous: Json) -> bool:
    """The client leaves the clocked position only with a new generation."""
    return (
        request["kind"] == previous["kind"] == "statement"
        and all(request["body"][name] == previous["body"][name] for name in ("generation", "state"))
        and all(record["time"] - record["start"] < MAX_HEARTBEAT_DELAY_S for record in (request, previous))
        and request["time"] < previous["start"] + VIEWING_EXPIRY_S
    )

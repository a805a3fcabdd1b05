"""The causes that may change placement, derived from the client's record and the faults, not from logged causes."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from audit.checker.access import REVOCATION_DELAY_S, list_credentials, list_revocations
from audit.checker.durability import Losses
from audit.checker.fault_scope import RESTARTS, FaultScope, FaultTransitions, list_viewing_hosts, touches_any_host
from audit.checker.history import CLOCK_TOLERANCE_S, MOVE_LOG_DELAY_S, History
from audit.records import ORIGINAL_FILE, Json, SegmentKey, get_segment_key

# The longest time from a statement to its effect.
STATEMENT_EFFECT_S = 3
# From the end of an outage until the owner has the current playheads again.
RECONNECTION_S = 5
# From the end of a fault to its last effect: an expired lease, a failed job, a handover or a segment that is missed.
FAULT_EFFECT_S = 20
VIEWING_EXPIRY_S = 60
# If an edge has failed, the owner keeps its playheads for a lease of 13 s, which it checks every 2 s.
PLAYHEAD_LEASE_S = 15
# A heartbeat that is delayed by more than this may arrive over 1 s from the clocked position.
MAX_HEARTBEAT_DELAY_S = 0.5
# A replica that missed a close asks the others after 11 s without a statement, which it checks every 3 s.
CLOSE_PROPAGATION_S = 14
# A host may infer a pause until the buffer that it assumes for a silent player has run out.
INFERRED_PAUSE_S = 22


class Cause(NamedTuple):
    start: float
    end: float
    viewer: str | None
    renditions: set[str]
    # The client cannot know whether a viewing that may expire really does.
    is_expiry: bool = False


class Causes:
    def __init__(self, history: History) -> None:
        self._history = history
        self.faults = FaultScope(history)
        self._transitions = FaultTransitions(history)
        losses = Losses(history)
        self._expiry_changes = [item for item in history.list_records("placement_changed") if item["cause"] == "expiry"]
        self._requests_for_lost_segments: list[Json] = [
            request | {"rendition": key.rendition}
            for request, key in list_link_segments(history)
            if losses.was_lost(key, request["start"], request["time"])
        ]
        self._requests_for_lost_segments += [
            request
            for request in history.list_requests("segment")
            if losses.was_lost(get_segment_key(request), request["start"], request["time"])
        ]
        self._causes_by_film: dict[str, list[Cause]] = defaultdict(list)
        # A confirmed revocation ends a viewing, which so cannot expire later.
        self._revoked_viewers = {
            viewer
            for viewer, opening in list_credentials(history).items()
            if any(
                revocation["status"] == 200 and revocation["start"] > opening["issue_end"]
                for revocation in list_revocations(history, opening)
            )
        }
        requests_by_viewer: dict[str, list[Json]] = defaultdict(list)
        for request in history.list_requests("open", "statement", "close"):
            if request["kind"] != "open":
                requests_by_viewer[request["viewer"]].append(request)
            elif request["status"] == 200:
                requests_by_viewer[request["reply"]["viewer_key"]].append(request)
            elif not is_refused(request):
                self._add_viewing(None, [request])
        for viewer, requests in requests_by_viewer.items():
            self._add_viewing(viewer, requests)
        self._link_renditions: dict[str, set[str]] = {}
        self._add_links()
        self._add_revocations()

    def list_statement_causes(self, time: float, film: str) -> list[Cause]:
        return [cause for cause in self._causes_by_film[film] if cause.start <= time <= cause.end]

    def has_changed_demand(self, time: float, film: str) -> bool:
        """An expiry counts only once it has changed a run, and that change needs a cause itself."""
        return any(not cause.is_expiry for cause in self.list_statement_causes(time, film)) or any(
            change["film"] == film and -CLOCK_TOLERANCE_S <= time - change["time"] <= STATEMENT_EFFECT_S
            for change in self._expiry_changes
        )

    def is_touched(self, film: str, hosts: list[str], time: float, since: float | None = None) -> bool:
        """Return whether a fault that is recent at time, or that followed since, touches film or any of hosts."""

        def get_start(window_s: float) -> float:
            return min(since or time, time - window_s)

        return (
            self._transitions.is_film_touched(film, get_start(RECONNECTION_S), time)
            or self._transitions.has_changed_owner(film, get_start(FAULT_EFFECT_S), get_start(STATEMENT_EFFECT_S), time)
            or self._transitions.are_hosts_touched(hosts, get_start(FAULT_EFFECT_S), time)
        )

    def has_lost_playhead(self, change: Json) -> bool:
        """Return whether an outage explains that the owner learns of the change's viewer late, or loses it."""
        is_expiry = change["cause"] == "expiry"
        period = (change["time"] - (FAULT_EFFECT_S if is_expiry else RECONNECTION_S), change["time"])
        return "viewer" in change and (
            self._transitions.is_viewing_touched(change["viewer"], *period)
            or self._transitions.is_film_touched(change["film"], *period)
        )

    def has_changed_profile(self, change: Json) -> bool:
        """A move to another profile cancels the film's runs, and may prepare a rendition again."""
        window_s = math.inf if "preparation" in change.get("detail", "") else STATEMENT_EFFECT_S
        return any(
            move["film"] == change["film"] and -MOVE_LOG_DELAY_S <= change["time"] - move["time"] <= window_s
            for move in self._history.list_records("film_moved")
        )

    def has_touched_viewing(self, film: str, time: float) -> bool:
        viewers = {cause.viewer or "" for cause in self._causes_by_film[film] if cause.start <= time}
        return any(self._transitions.is_viewing_touched(viewer, time - FAULT_EFFECT_S, time) for viewer in viewers)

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
        requests_by_link = defaultdict(list)
        revocations = self._history.list_requests("revoke")
        revocation_times = {item.get("revoked_viewer"): item["time"] for item in revocations if item["status"] == 200}
        for request in self._history.list_requests("link_media", "link_entry", "access_probe"):
            if request["kind"] != "access_probe" or (request.get("is_media") and request["status"] in (200, 206, 307)):
                requests_by_link[request.get("viewer", "")].append(request)
        for opening in self._history.list_requests("open_link"):
            if not (rendition := opening["body"].get("rendition")):
                continue
            viewer, causes = opening.get("reply", {}).get("viewer_key"), self._causes_by_film[opening["film"]]
            link_requests, renditions = [opening, *requests_by_link[viewer]], {rendition}
            for request, following in zip(link_requests, [*link_requests[1:], None]):
                start, end = request["start"] - CLOCK_TOLERANCE_S, request["time"] + STATEMENT_EFFECT_S
                if "player" in opening:
                    renditions = renditions | {request.get("rendition", rendition)}
                    # Unlike the other links, it is not revoked at once, so the host can infer a pause.
                    silence_end = following["start"] if following else revocation_times.get(viewer, math.inf)
                    end = max(end, min(request["time"] + INFERRED_PAUSE_S, silence_end))
                causes.append(Cause(start, end, viewer, renditions))
            self._link_renditions[viewer] = renditions
            if viewer not in self._revoked_viewers and not is_refused(opening):
                start = max(item["start"] for item in link_requests if item is opening or item["status"] == 200)
                end += VIEWING_EXPIRY_S + PLAYHEAD_LEASE_S
                causes.append(Cause(start + VIEWING_EXPIRY_S - CLOCK_TOLERANCE_S, end, viewer, renditions, True))

    def _add_revocations(self) -> None:
        """A revocation closes the viewings that it concerns, also one that a failed open has left behind."""
        failed_openings = [
            opening
            for opening in self._history.list_requests("open", "open_link")
            if "member" in opening
            and opening["status"] != 200
            and not (is_refused(opening) or self._is_closed_later(opening))
        ]
        for opening in [*list_credentials(self._history).values(), *failed_openings]:
            viewer = opening.get("viewer")
            # A link to the film's own file has no run.
            for revocation in list_revocations(self._history, opening) if "rendition" in opening["body"] else []:
                if not viewer and revocation["start"] > opening["time"] + VIEWING_EXPIRY_S:
                    continue
                end = revocation["time"] + REVOCATION_DELAY_S + STATEMENT_EFFECT_S
                renditions = self._link_renditions.get(viewer or "", {opening["body"].get("rendition")})
                cause = Cause(revocation["start"] - CLOCK_TOLERANCE_S, end, viewer, renditions)
                self._causes_by_film[opening["film"]].append(cause)

    def _add_viewing(self, viewer: str | None, requests: list[Json]) -> None:
        def add_cause(request: Json, renditions: set[str], delay_s: float = 0) -> None:
            start, end = request["start"] - CLOCK_TOLERANCE_S, request["time"] + STATEMENT_EFFECT_S
            if delay_s and self._history.list_faults(requests[0]["start"], end + delay_s):
                end += PLAYHEAD_LEASE_S
            cause = Cause(start + delay_s, end + delay_s, viewer, renditions, is_expiry=delay_s > 0)
            self._causes_by_film[request["film"]].append(cause)

        # The last acknowledged statement and those after it: a host may hold any of them.
        candidates: list[Json] = []
        for request in requests:
            statements = candidates + [request] if request["body"] else candidates
            if not candidates or not all(is_heartbeat(request, previous) for previous in candidates):
                add_cause(request, {statement["body"]["rendition"] for statement in statements})
            if self._is_closed_later(request):
                statements = []
            elif request["status"] == 200 and not self._is_lost_close(request, requests[0]):
                for previous in candidates:
                    if request["time"] > previous["start"] + VIEWING_EXPIRY_S:
                        add_cause(previous, {previous["body"]["rendition"]}, VIEWING_EXPIRY_S)
                statements = statements[len(candidates) :]
            candidates = statements
        for previous in candidates if viewer not in self._revoked_viewers else []:
            add_cause(previous, {previous["body"]["rendition"]}, VIEWING_EXPIRY_S)

    def _is_closed_later(self, request: Json) -> bool:
        """Return whether request is an open or a close that has failed at a host, which then repeats the close."""
        if request["kind"] not in ("open", "open_link", "close") or request["status"] != 503:
            return False
        # The host forgets the close in a restart, and cannot deliver it in time while a long fault lasts.
        deadline = request["time"] + VIEWING_EXPIRY_S - CLOSE_PROPAGATION_S
        return not any(
            (fault["kind"] in (*RESTARTS, "fleet_restart") and touches_any_host(fault, [request["host"]]))
            or (fault["start"] <= request["time"] and fault["time"] > deadline)
            for fault in self._history.list_faults(request["time"], deadline)
        )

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


def list_link_segments(history: History) -> Iterator[tuple[Json, SegmentKey]]:
    for request in history.list_requests("link_media"):
        film, rendition, begin, end = request["span"]
        if rendition != ORIGINAL_FILE:
            yield from ((request, SegmentKey(film, rendition, index)) for index in range(begin, end))


def is_refused(opening: Json) -> bool:
    """Return whether the open has certainly created no viewing. One without a quorum may have reached one host."""
    return 400 <= opening["status"] < 500 or opening.get("failure") == "ConnectionRefusedError"


def is_heartbeat(request: Json, previous: Json) -> bool:
    """The client leaves the clocked position only with a new generation."""
    return (
        request["kind"] == previous["kind"] == "statement"
        and all(request["body"][name] == previous["body"][name] for name in ("generation", "state"))
        and all(record["time"] - record["start"] < MAX_HEARTBEAT_DELAY_S for record in (request, previous))
        and request["time"] < previous["start"] + VIEWING_EXPIRY_S
    )

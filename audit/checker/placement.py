"""P4: placement changes only for a cause that concerns it."""

import math
from collections import defaultdict
from collections.abc import Iterator

from audit.checker.causes import FAULT_EFFECT_S, STATEMENT_EFFECT_S, Causes
from audit.checker.fault_scope import touches_any_host
from audit.checker.hedging import list_hedges
from audit.checker.history import CLOCK_TOLERANCE_S, History, Violation
from audit.checker.idle import check_idle_runs, is_idle_job_ended, list_idle_runs
from audit.checker.throttling import THROTTLING_REPORT_DELAY_S, list_moves_for_waits
from audit.records import Json, SegmentKey, get_segment_key, is_transcode

# A new owner logs "takeover" for the playheads that the previous one had. It needs a fault or a changed statement.
VIEWER_CAUSES = ("open", "statement", "close", "expiry", "takeover")
MAX_ALTERNATIONS_PER_MINUTE = 6
# Playback is steady from this long after the start of a quiet phase.
SETTLING_TIME_S = 5
# A run that has begun no segment for this long holds no encoder.
IDLE_RUN_S = 9


def check_placement(history: History, causes: Causes) -> Iterator[Violation]:
    yield from check_logged_changes(history, causes)
    yield from check_begun_segments(history, causes)
    yield from check_steady_playback(history, causes)
    yield from check_idle_runs(history, causes)


def check_logged_changes(history: History, causes: Causes) -> Iterator[Violation]:
    idle_runs = list_idle_runs(history)
    wait_move_ids = set(map(id, [*list_moves_for_waits(history), *list_hedges(history)]))
    for change, has_fault in list_changes_with_faults(history, causes):
        if history.is_earlier_release(change["host"], change["time"]):
            continue
        if change["cause"] == "idle":
            has_cause = change["run_id"] in idle_runs
        else:
            has_cause = has_fault or has_logged_cause(causes, change) or id(change) in wait_move_ids
        if not (has_cause or is_part_of_dispatch(history, change)):
            yield Violation("change_without_cause", change)


def list_changes_with_faults(history: History, causes: Causes) -> Iterator[tuple[Json, bool]]:
    """Yield each change, and whether a fault touches its film or the hosts that its logged cause concerns."""
    run_hosts: dict[str, list[str]] = defaultdict(list)
    dispatch_hosts: dict[str, str | None] = {}
    saving_hosts: dict[SegmentKey, list[str]] = defaultdict(list)
    for event in history.list_records("placement_changed", "run_dispatched", "segment_begun", "segment_saved"):
        if event["type"] == "segment_saved":
            saving_hosts[get_segment_key(event)].append(event["host"])
            continue
        # A host that resumes from a pause encodes until it learns that the run has left it.
        if event["type"] == "segment_begun" and dispatch_hosts.get(event["run_id"]) not in (None, event["host"]):
            continue
        if event["type"] == "run_dispatched":
            dispatch_hosts[event["run_id"]] = event.get("named_host")
        if event["type"] == "placement_changed":
            recent_hosts = run_hosts[event.get("lost_run_id", event["run_id"])][-2:]
            hosts = recent_hosts if event["cause"] == "fault" or is_drain_move(history, event, recent_hosts) else []
            if "lost_index" in event:
                hosts = saving_hosts[SegmentKey(event["film"], event["rendition"], event["lost_index"])]
            yield event, causes.has_lost_playhead(event) or causes.is_touched(event["film"], hosts, event["time"])
        run_hosts[event["run_id"]].append(event.get("named_host") or event["host"])


def is_drain_move(history: History, change: Json, hosts: list[str]) -> bool:
    """Return whether change moves a run off one of hosts that drains, which the owner logs with cause "operator"."""
    is_move = change.get("action") == "moved" or "lost_run_id" in change
    return (
        change["cause"] == "operator"
        and is_move
        and any(
            fault["kind"] in ("terminate", "upgrade", "retire") and touches_any_host(fault, hosts)
            for fault in history.list_faults(change["time"] - FAULT_EFFECT_S, change["time"])
        )
    )


def is_part_of_dispatch(history: History, change: Json) -> bool:
    """Return whether change concerns a part of a split run that has just been dispatched."""
    return "part_of" in change and any(
        event["run_id"] == change["part_of"] and 0 <= change["time"] - event["time"] <= STATEMENT_EFFECT_S
        for event in history.records.get("run_dispatched", [])
    )


def list_encoder_events(history: History, event_name: str) -> list[Json]:
    return [event for event in history.list_records(event_name) if is_transcode(event["rendition"])]


def has_logged_cause(causes: Causes, change: Json) -> bool:
    if change["cause"] == "fault":
        # A destroyed segment may go unnoticed until it is requested.
        return causes.has_revealed_loss(change["time"], change["film"], change["rendition"])
    if change["cause"] == "operator":
        return causes.has_changed_profile(change)
    return change["cause"] in VIEWER_CAUSES and any(
        change["rendition"] in cause.renditions and cause.viewer in (None, change.get("viewer", cause.viewer))
        for cause in causes.list_statement_causes(change["time"], change["film"])
    )


def list_idle_run_dispatches(history: History) -> Iterator[Json]:
    """Yield the first dispatch of a run during each throttling that began while it held no encoder."""
    begin_times: dict[str, float] = {}
    dispatch_deadlines: dict[str, float] = {}
    for event in history.list_records("segment_begun", "run_throttled", "run_unthrottled", "run_dispatched"):
        run_id = event["run_id"]
        if event["type"] == "segment_begun":
            begin_times[run_id] = event["time"]
        elif event["type"] == "run_dispatched":
            if event["time"] <= dispatch_deadlines.pop(run_id, -math.inf):
                yield event
        elif event["type"] == "run_throttled" and event["time"] - begin_times.get(run_id, event["time"]) >= IDLE_RUN_S:
            dispatch_deadlines[run_id] = math.inf
        elif run_id in dispatch_deadlines:
            dispatch_deadlines[run_id] = min(dispatch_deadlines[run_id], event["time"] + THROTTLING_REPORT_DELAY_S)


def check_begun_segments(history: History, causes: Causes) -> Iterator[Violation]:
    """Workers encode only stated renditions, in logged runs, and each run goes forward on one host."""
    logged_run_ids = {change["run_id"] for change in history.list_records("placement_changed")}
    move_times = defaultdict(list)
    for change in history.list_records("placement_changed"):
        if change["cause"] in VIEWER_CAUSES and change.get("action") == "moved":
            move_times[change["run_id"]].append(change["time"])
    dispatch_times = defaultdict(list)
    for dispatch in list_idle_run_dispatches(history):
        dispatch_times[dispatch["run_id"]].append(dispatch["time"])
    previous_by_run: dict[str, Json] = {}
    idle_runs = list_idle_runs(history)
    for event in list_encoder_events(history, "segment_begun"):
        if event["run_id"] not in idle_runs and not causes.was_stated(event["film"], event["rendition"]):
            yield Violation("unstated_rendition_encoded", event)
        if event["run_id"] not in logged_run_ids:
            yield Violation("run_not_logged", event)
        previous = previous_by_run.get(event["run_id"], event)
        previous_by_run[event["run_id"]] = event
        has_moved = event["host"] != previous["host"] and not is_any_between(
            dispatch_times[event["run_id"]], previous, event
        )
        has_reversed = event["index"] < previous["index"] and not (
            was_discarded(history, event) or was_returned(history, event)
        )
        hosts = [event["host"], previous["host"]]
        if is_any_between(move_times[event["run_id"]], previous, event):
            continue
        if (has_moved or has_reversed) and not causes.is_touched(event["film"], hosts, event["time"], previous["time"]):
            yield Violation("run_repositioned", event | {"previous": previous})


def is_any_between(times: list[float], previous: Json, event: Json) -> bool:
    """Return whether a decision at one of times can have taken effect between previous and event."""
    return any(previous["time"] - STATEMENT_EFFECT_S < time < event["time"] + CLOCK_TOLERANCE_S for time in times)


def was_discarded(history: History, event: Json) -> bool:
    """Return whether corrupt source bytes made the host encode this segment again."""
    fields = ("host", "film", "rendition", "index")
    discards = history.records.get("segment_discarded", [])
    return any(all(discard[name] == event[name] for name in fields) for discard in discards)


def was_returned(history: History, event: Json) -> bool:
    """Return whether a part of the event's run had this segment, and has been cancelled."""
    changes = [item for item in history.records.get("placement_changed", []) if item.get("part_of") == event["run_id"]]
    cancelled_ids = {
        change["run_id"]
        for change in changes
        if change["action"] == "cancelled" and change["time"] < event["time"] + CLOCK_TOLERANCE_S
    }
    return any(
        change["run_id"] in cancelled_ids and begin <= event["index"] < end
        for change in changes
        for begin, end in change.get("stripes", [])
    )


def list_steady_events(history: History, event_name: str) -> list[Json]:
    periods = [(phase.start + SETTLING_TIME_S, phase.end) for phase in history.list_phases("quiet")]
    events = list_encoder_events(history, event_name)
    return [event for event in events if any(start <= event["time"] < end for start, end in periods)]


def list_undisturbed_events(history: History, causes: Causes, event_name: str) -> list[Json]:
    """Return the events of steady playback on hosts none of whose films has a cause."""
    films_by_host = defaultdict(set)
    for event in list_encoder_events(history, "segment_begun"):
        films_by_host[event["host"]].add(event["film"])
    return [
        event
        for event in list_steady_events(history, event_name)
        if not any(
            causes.is_touched(film, [event["host"]], event["time"])
            or causes.has_touched_viewing(film, event["time"])
            or causes.has_changed_demand(event["time"], film)
            for film in films_by_host[event["host"]]
        )
    ]


def check_steady_playback(history: History, causes: Causes) -> Iterator[Violation]:
    """No work is discarded, and an encoder changes its run at most 6 times a minute."""
    for event in list_undisturbed_events(history, causes, "segment_abandoned"):
        if not was_discarded(history, event) and not is_idle_job_ended(history, event):
            yield Violation("work_discarded", event)
    last_begin_times = {event["run_id"]: event["time"] for event in list_encoder_events(history, "segment_begun")}
    undisturbed_ids = set(map(id, list_undisturbed_events(history, causes, "segment_begun")))
    run_ids: dict[tuple[str, int], str] = {}
    alternation_times: dict[tuple[str, int], list[float]] = defaultdict(list)
    for event in list_steady_events(history, "segment_begun"):
        encoder = (event["host"], event["slot"])
        previous_run_id, run_ids[encoder] = run_ids.get(encoder, event["run_id"]), event["run_id"]
        is_previous_unfinished = last_begin_times[previous_run_id] > event["time"]
        if previous_run_id != event["run_id"] and is_previous_unfinished and id(event) in undisturbed_ids:
            times = [time for time in alternation_times[encoder] if time > event["time"] - 60] + [event["time"]]
            alternation_times[encoder] = times
            if len(times) > MAX_ALTERNATIONS_PER_MINUTE:
                yield Violation("alternation_too_frequent", event | {"times": times})

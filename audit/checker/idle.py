"""Idle preparation runs only on a film's owner, while that encodes for no viewer and nobody watches a transcode."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.checker.causes import FAULT_EFFECT_S, Causes
from audit.checker.history import CLOCK_TOLERANCE_S, History, Violation
from audit.records import Json, is_transcode

# It ends within a second of other work, and its host learns of that with the next assignment.
STOP_DELAY_S = 3
# An owner keeps a playhead for longer than this after its last statement.
MAX_STATEMENT_INTERVAL_S = 10


def list_idle_runs(history: History) -> dict[str, Json]:
    """Return the creation of each run for the cause "idle", by its id."""
    changes = history.list_records("placement_changed")
    return {item["run_id"]: item for item in changes if (item["cause"], item.get("action")) == ("idle", "created")}


def check_idle_runs(history: History, causes: Causes) -> Iterator[Violation]:
    if not (idle_runs := list_idle_runs(history)):
        return
    delays_s = {record["host"]: record["idle_delay_s"] for record in history.list_records("host")}
    periods, job_times = list_transcode_periods(history), defaultdict(list)
    for event in history.list_records("segment_begun"):
        if event["run_id"] not in idle_runs and is_transcode(event["rendition"]):
            job_times[event["host"]].append(event["time"])
    for event in history.list_records("placement_changed", "segment_begun"):
        is_growth = event["type"] == "segment_begun" or (event["cause"] == "idle" and event["action"] != "cancelled")
        if event["run_id"] not in idle_runs or not is_growth:
            continue
        host, time, film = event["host"], event["time"], event["film"]
        times = job_times[host]
        if bisect_left(times, time - delays_s[host]) < bisect_left(times, time - STOP_DELAY_S):
            if not is_paused(history, host, time):
                yield Violation("prepared_while_busy", event)
        elif host != idle_runs[event["run_id"]]["host"]:
            yield Violation("prepared_on_other_host", event)
        elif not causes.faults.is_film_touched(film, time - FAULT_EFFECT_S, time) and any(
            start + STOP_DELAY_S < time < end
            and not causes.faults.is_viewing_touched(viewer, time - FAULT_EFFECT_S, time)
            for viewer, start, end in periods[film]
        ):
            yield Violation("prepared_while_watched", event)


def is_paused(history: History, host: str, time: float) -> bool:
    """A worker logs a job that it already has once it is continued."""
    return any(
        fault["kind"] in ("pause", "pause_workers") and fault["host"] == host
        for fault in history.list_faults(time - STOP_DELAY_S, time)
    )


def list_transcode_periods(history: History) -> dict[str, list[tuple[str, float, float]]]:
    """Return for each film the viewer, start and end of each series of acknowledged statements of a transcode."""
    statements = defaultdict(list)
    for request in history.list_requests("statement"):
        statements[request["viewer"]].append(request)
    periods = defaultdict(list)
    for viewer, requests in statements.items():
        start = None
        for previous, request in pairwise(requests):
            is_known = all(
                item["status"] == 200 and is_transcode(item["body"]["rendition"]) for item in (previous, request)
            )
            if is_known and request["time"] - previous["start"] < MAX_STATEMENT_INTERVAL_S:
                start = start or previous["time"]
                periods[request["film"]].append((viewer, start, request["start"]))
            else:
                start = None
    return periods


def is_idle_job_ended(history: History, abandonment: Json) -> bool:
    """Return whether the abandoned job is that of an idle run which has just been cancelled or resized."""
    run_ids = [
        event["run_id"]
        for event in history.list_records("segment_begun")
        if event["time"] <= abandonment["time"]
        and all(event[name] == abandonment[name] for name in ("host", "film", "rendition", "index"))
    ]
    idle_run_ids = set(run_ids[-1:]) & list_idle_runs(history).keys()
    return any(
        change["run_id"] in idle_run_ids
        and change["action"] != "created"
        and -CLOCK_TOLERANCE_S <= abandonment["time"] - change["time"] <= STOP_DELAY_S
        for change in history.list_records("placement_changed")
    )

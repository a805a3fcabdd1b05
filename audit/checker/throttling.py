"""The changes that take a run, or a part of a split run, off the host that is throttling it."""

import math
from collections.abc import Iterator

from audit.checker.causes import STATEMENT_EFFECT_S
from audit.checker.history import CLOCK_TOLERANCE_S, History
from audit.records import Json

# The owner learns that a throttling has ended when it renews the run, which it does every 2 s.
THROTTLING_REPORT_DELAY_S = 3


def list_moves_for_waits(history: History) -> Iterator[Json]:
    """Yield those for which a viewer waits, and the changes of parts that follow. One throttling permits one move."""
    moves: dict[str, Json] = {}
    # The latest creation or move of each whole run. The owner logs its cause again if a wait has no statement.
    dispatches: dict[str, Json] = {}
    for change in history.list_records("placement_changed"):
        run_id, action = change["run_id"], change.get("action")
        dispatch = dispatches.get(change.get("part_of", run_id), {})
        if "part_of" in change:
            leaves_host = action == "cancelled" and change.get("lost_run_id") == run_id
        else:
            leaves_host = action == "moved"
            dispatches[run_id] = change if action in ("created", "moved") else dispatch
        if leaves_host:
            since = dispatch.get("time", -math.inf) if "part_of" not in change else -math.inf
            has_true_cause = change["cause"] in ("open", "statement", dispatch.get("cause"))
            if has_true_cause and is_throttled(history, change, since) and has_waiting_viewer(history, change):
                moves[run_id] = change
                yield change
        elif (move := moves.get(change.get("lost_run_id", ""))) and action != "resized":
            is_same_run = change.get("part_of") == move.get("part_of", move["run_id"])
            if is_same_run and change["cause"] == move["cause"] and change["time"] - move["time"] <= STATEMENT_EFFECT_S:
                yield change


def is_throttled(history: History, change: Json, since: float) -> bool:
    """Return whether a throttling of the change's run began after since, and can be unfinished for its owner."""
    end = -math.inf
    for event in history.list_records("run_throttled", "run_unthrottled"):
        if event["run_id"] == change["run_id"] and since < event["time"] < change["time"] + CLOCK_TOLERANCE_S:
            end = math.inf if event["type"] == "run_throttled" else min(end, event["time"] + THROTTLING_REPORT_DELAY_S)
    return bool(change["time"] <= end)


def is_waiting(history: History, request: Json, time: float) -> bool:
    """Return whether request is held at time, and belongs to its viewer's latest statement, which is `waiting`."""
    if not request["start"] <= time <= request["time"]:
        return False
    statements = [
        statement["body"]
        for statement in history.list_requests("statement")
        if statement["viewer"] == request["viewer"] and statement["start"] < time
    ]
    expected = {"state": "waiting", "generation": request["generation"], "rendition": request["rendition"]}
    return bool(statements) and statements[-1].items() >= expected.items()


def has_waiting_viewer(history: History, change: Json) -> bool:
    """The crowd and the members do not mark their requests as awaited."""
    return any(
        (request["film"], request["rendition"]) == (change["film"], change["rendition"])
        and request["start"] - STATEMENT_EFFECT_S <= change["time"] <= request["time"] + STATEMENT_EFFECT_S
        and (request.get("is_awaited") or is_waiting(history, request, change["time"]))
        for request in history.list_requests("segment")
    )

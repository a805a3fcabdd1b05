"""The moves of runs for a segment that a viewer waits for and that its host is late with."""

from collections.abc import Iterator

from audit.checker.durability import SaveTimes
from audit.checker.history import History
from audit.checker.throttling import has_waiting_viewer
from audit.records import Json

# A job is late after 1 s at the earliest. The owner logs a dispatch a moment after it has made it.
MIN_DELAY_S = 0.9
# From a save until the owner knows of it.
SAVE_REPORT_DELAY_S = 1


def list_hedges(history: History) -> Iterator[Json]:
    """Yield the first move of a run for each late_index, if its host has had time for it and a viewer waits."""
    hedged: set[tuple[str, int]] = set()
    dispatch_times: dict[str, float] = {}
    saves = SaveTimes(history)
    for event in history.list_records("placement_changed", "run_dispatched"):
        if event["type"] == "run_dispatched":
            dispatch_times[event["run_id"]] = event["time"]
        elif event.get("action") == "moved" and "late_index" in event:
            hedge, dispatch_time = (event["run_id"], event["late_index"]), dispatch_times.get(event["run_id"], 0)
            is_late = event["time"] >= dispatch_time + MIN_DELAY_S and not any(
                dispatch_time < save["time"] < event["time"] - SAVE_REPORT_DELAY_S
                for save in saves.list_saves(event | {"index": event["late_index"]})
            )
            if hedge not in hedged and is_late and has_waiting_viewer(history, event):
                yield event
            hedged.add(hedge)

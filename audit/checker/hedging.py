"""The moves of runs for a segment that a viewer waits for and that its host is late with."""

from collections.abc import Iterator

from audit.checker.history import History
from audit.checker.throttling import has_waiting_viewer
from audit.records import Json


def list_hedges(history: History) -> Iterator[Json]:
    """Yield the first move of a run for each late_index, if a viewer of its rendition waits."""
    hedged: set[tuple[str, int]] = set()
    for change in history.list_records("placement_changed"):
        if change.get("action") == "moved" and "late_index" in change:
            hedge = (change["run_id"], change["late_index"])
            if hedge not in hedged and has_waiting_viewer(history, change):
                yield change
            hedged.add(hedge)

"""An adaptive link plays on at any host, with the same playlists."""

from collections.abc import Iterator

from audit.checker.history import History, Violation
from audit.checker.library import is_reported_whole, list_source_reports
from audit.checker.progress import FAILOVER_S

MAX_WAIT_S = 15
# A player outlasts a failure by its buffer and its retries.
PLAYER_LIFETIME_S = 60


def check_links(history: History) -> Iterator[Violation]:
    yield from check_playlists(history)
    reports = list_source_reports(history)
    for wait in history.list_records("link_wait"):
        if (
            wait["time"] - wait["start"] > MAX_WAIT_S
            and is_reported_whole(reports.get(wait["film"], []), wait["start"])
            and not history.list_faults(wait["start"] - FAILOVER_S, wait["time"])
        ):
            yield Violation("link_stalled", wait)
    # Only overlapping faults can leave a load balancer without a host that answers.
    for playback in history.list_records("playback"):
        if playback["has_exited"] and not any(
            phase.start < playback["time"] < phase.end + PLAYER_LIFETIME_S for phase in history.list_phases("faults")
        ):
            yield Violation("player_failed", playback)


def check_playlists(history: History) -> Iterator[Violation]:
    """The master playlist may omit renditions by the load, and the two releases of an upgrade may differ."""
    digests: dict[tuple[str, str], str] = {}
    for request in history.list_requests("link_playlist"):
        if request["status"] == 200 and "/index.m3u8" in request.get("path", ""):
            if not history.is_earlier_release(request["host"], request["start"]):
                if digests.setdefault((request["viewer"], request["path"]), request["digest"]) != request["digest"]:
                    yield Violation("playlist_changed", request)

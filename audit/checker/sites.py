"""The fleet serves on without any one site, and a host that has retired holds nothing that the others lack."""

from collections.abc import Iterator

from audit.checker.copies import CopyTable
from audit.checker.durability import get_library_copy_count
from audit.checker.history import History, Violation
from audit.checker.library import STATE_DELAY_S, is_reported_whole, list_source_reports
from audit.records import Json, SegmentKey, is_chunk

# From the start of a site's outage until the others have stopped calling its hosts.
DETECTION_S = 5


def list_judged_probes(history: History) -> list[Json]:
    """Return the probes of the hosts that a site's outage has left, except during its detection."""
    reports = list_source_reports(history)
    return [
        request
        for request in history.list_requests("write_position", "open_link", "link_media", "steering")
        if request.get("purpose") == "site_probe"
        and ("film" not in request or is_reported_whole(reports.get(request["film"], []), request["start"]))
        and (faults := history.list_faults(request["start"], request["time"]))
        and all(
            fault.get("host") != request["host"] and fault["start"] + DETECTION_S < request["start"] for fault in faults
        )
    ]


def check_site_outages(history: History) -> Iterator[Violation]:
    for request in list_judged_probes(history):
        if request["status"] not in (200, 206):
            yield Violation("unavailable_without_site", request)
        elif request["kind"] == "steering":
            host = request["pathway_hosts"][int(request["reply"]["PATHWAY-PRIORITY"][0])]
            if any(
                fault["host"] == host and request["time"] < fault["time"] - DETECTION_S
                for fault in history.list_faults(request["start"], request["time"])
            ):
                yield Violation("steered_to_silent_host", request)


def check_retirements(history: History) -> Iterator[Violation]:
    """Another host may lose its copy unnoticed, or evict it."""
    table, reports = CopyTable(), list_source_reports(history)
    removal_times: dict[SegmentKey, float] = {}
    for record, removals in table.replay_history(history, "retired"):
        if record.get("reason") != "moved":
            removal_times |= {removal.key: record["time"] for removal in removals}
        if record["type"] != "retired":
            continue
        for key, profile in table.list_host_copies(record["host"]):
            is_kept = is_chunk(key) and is_reported_whole(reports.get(key.film, []), record["time"])
            required_count = get_library_copy_count(history) if is_kept else int(not is_chunk(key))
            is_recently_lost = record["time"] < removal_times.get(key, -STATE_DELAY_S) + STATE_DELAY_S
            if table.count_copies(key, profile) - 1 < required_count and not is_recently_lost:
                yield Violation("retired_too_early", record | {"key": key})

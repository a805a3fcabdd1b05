"""The violations of a run, and figures that show what it exercised."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain

from audit.checker.access import check_revocations, list_requests_after_revocation
from audit.checker.backup import check_backups
from audit.checker.causes import FAULT_EFFECT_S, Causes
from audit.checker.content import (
    check_content,
    check_link_content,
    check_seek_points,
    list_reference_keys,
    list_served_requests,
    list_served_spans,
)
from audit.checker.cut_replies import check_cut_replies, count_streams_across_failed_jobs, list_cut_replies
from audit.checker.dithering import check_dithering
from audit.checker.durability import check_refetches, check_saved_copies, check_served_after_save
from audit.checker.fair_share import check_fair_share, list_contended_waits
from audit.checker.generations import check_generations, list_superseded_requests
from audit.checker.history import History, Violation
from audit.checker.hosts import check_budget, check_processes
from audit.checker.idle import list_idle_runs
from audit.checker.library import (
    check_kept_films,
    check_source_reports,
    check_stored_chunks,
    list_final_film_states,
    list_report_ages_s,
    list_source_reports,
    list_stored_chunks,
)
from audit.checker.links import check_links
from audit.checker.member_state import check_pairings, check_positions, measure_position_coverage
from audit.checker.placement import check_placement, has_logged_cause, list_steady_events, list_undisturbed_events
from audit.checker.progress import check_progress, check_track_progress, list_slow_waits
from audit.checker.references import Expectations, References
from audit.checker.replies import check_replies, measure_hold_s
from audit.checker.sites import check_retirements, check_site_outages, list_judged_probes
from audit.checker.streams import check_stream_limit, list_displaced_viewers
from audit.checker.trash import check_trashed_films, measure_trash_coverage, split_trashed_films
from audit.checker.upgrade import check_upgrade
from audit.records import ORIGINAL_FILE, Json

EXAMPLE_COUNT = 3
PROMISED_WAIT_S = 4
CHECKS = (
    check_saved_copies,
    check_served_after_save,
    check_refetches,
    check_generations,
    check_budget,
    check_replies,
    check_processes,
    check_seek_points,
    check_revocations,
    check_kept_films,
    check_source_reports,
    check_dithering,
    check_fair_share,
    check_track_progress,
    check_upgrade,
    check_links,
    check_positions,
    check_pairings,
    check_stream_limit,
    check_site_outages,
    check_retirements,
)


def find_violations(history: History, causes: Causes, expectations: Expectations) -> Iterator[Violation]:
    yield from check_content(history, expectations)
    yield from check_link_content(history, expectations)
    yield from check_cut_replies(history, expectations)
    yield from check_stored_chunks(history, expectations.file_ranges)
    yield from check_progress(history, causes.faults)
    yield from check_placement(history, causes)
    for check in CHECKS:
        yield from check(history)


def make_report(history: History, references: References) -> Json:
    evidence_by_check = defaultdict(list)
    backup_violations = list(check_backups(history))
    history, trash_history = split_trashed_films(history)
    causes = Causes(history)
    file_ranges = [key for _, key in list_served_spans(history) if key.rendition == ORIGINAL_FILE]
    file_ranges += [key for _, key, _ in list_stored_chunks(history)]
    expectations = references.compute_expectations(
        list_reference_keys(history), file_ranges, [key for _, key in list_cut_replies(history)]
    )
    for check, evidence in chain(
        find_violations(history, causes, expectations), check_trashed_films(trash_history), backup_violations
    ):
        evidence_by_check[check].append(evidence)
    violations = {
        check: {"count": len(evidence), "examples": evidence[:EXAMPLE_COUNT]}
        for check, evidence in evidence_by_check.items()
    }
    return {
        "coverage": measure_coverage(history, causes) | measure_trash_coverage(trash_history),
        "waits": measure_waits(history),
        "slow_wait_causes": Counter(
            max(wait["causes_s"], key=wait["causes_s"].get)
            for wait in list_slow_waits(history, causes.faults, PROMISED_WAIT_S)
        ),
        "violations": violations,
    }


def measure_coverage(history: History, causes: Causes) -> Json:
    requests, faults = history.list_records("request"), history.list_records("fault")
    refetches = history.list_records("refetch")
    processors = {record["host"]: record["processor"] for record in history.list_records("host")}
    return {
        "records": {name: len(records) for name, records in sorted(history.records.items())},
        "replies": Counter(request.get("reply", {}).get("error", str(request["status"])) for request in requests),
        "faults": Counter(fault["kind"] for fault in faults),
        "faults_at_owners_in_storms": sum(fault.get("is_aimed", False) for fault in faults),
        "compared_replies": len(list_served_requests(history)),
        "compared_replies_by_rendition": Counter(request["rendition"] for request in list_served_requests(history)),
        "compared_link_replies": Counter(key.rendition for _, key in list_served_spans(history)),
        "compared_cut_replies": len(list_cut_replies(history)),
        "streamed_replies": sum("Playhead-Streamed" in request.get("headers", {}) for request in requests),
        "streams_across_failed_jobs": count_streams_across_failed_jobs(history),
        "resumed_segments": len(history.list_records("resumed_segment")),
        "compared_chunks": len(list_stored_chunks(history)),
        "seek_point_replies": sum(request["status"] == 200 for request in history.list_requests("seek_point")),
        "confirmed_revocations": sum(request["status"] == 200 for request in history.list_requests("revoke")),
        "requests_after_revocation": len(list_requests_after_revocation(history)),
        "adaptive_link_replies": Counter(
            f"{request['player']}: {request['status']}" for request in requests if "player" in request
        ),
        "position_reads": measure_position_coverage(history),
        "device_replies": Counter(request["status"] for request in requests if "device" in request),
        "streams_over_limit": len(list_displaced_viewers(history)),
        "probes_without_a_site": len(list_judged_probes(history)),
        "retired_hosts": len(history.list_records("retired")),
        "idle_runs": len(list_idle_runs(history)),
        "backup_exit_codes": Counter(backup["exit_code"] for backup in history.list_records("backup")),
        "restored_films": sum(len(restore["backup"]["films"]) for restore in history.list_records("restore")),
        "source_states": Counter(
            report["state"] for reports in list_source_reports(history).values() for report in reports
        ),
        "oldest_source_state_s": round(max((age_s for _, age_s in list_report_ages_s(history)), default=0), 1),
        "removals": Counter(
            f"{event['type']}: {event['reason']}"
            for event in history.list_records("segment_removed", "source_chunk_removed", "source_purged")
        ),
        "waits_beside_refused_greedy_member": len(list_contended_waits(history)),
        "compared_replies_by_profile": Counter(request["profile"] for request in list_served_requests(history)),
        "whole_files_read": sum(read["is_complete"] for read in history.list_records("file_read")),
        "destroyed_films": sum(not state.is_whole for state in list_final_film_states(history)),
        "compared_segments": len(list_reference_keys(history)),
        "encoded_segments_by_host": Counter(
            f"{event['host']} ({processors[event['host']]})" for event in history.list_records("segment_encoded")
        ),
        "refetched": {
            fault: {
                "requested": sum(record["requested_count"] for record in refetches if record["fault"] == fault),
                "unserved": sum(len(record["unserved"]) for record in refetches if record["fault"] == fault),
            }
            for fault in ("upgrade", "fleet_restart")
        },
        "superseded_requests": Counter(
            "sent_afterwards" if request["start"] > superseded_at else "in_flight"
            for request, superseded_at in list_superseded_requests(history)
        ),
        "placement_changes": Counter(
            "with a cause in the client's record"
            if has_logged_cause(causes, change)
            else "by a fault or an earlier release"
            for change in history.list_records("placement_changed")
        ),
        "judged_share_of_fault_phases": measure_judged_share(history, causes),
        "steady_placement_changes": Counter(
            change["cause"] for change in list_steady_events(history, "placement_changed")
        ),
        "steady_begun_segments": len(list_steady_events(history, "segment_begun")),
        "steady_judged_segments": len(list_undisturbed_events(history, causes, "segment_begun")),
        "max_workers": max((len(sample["workers"]) for sample in history.list_records("sample")), default=0),
        "max_hold_s": round(max((measure_hold_s(history, request) for request in requests), default=0), 2),
    }


def measure_judged_share(history: History, causes: Causes) -> float:
    """Return the share of the watched films' time during faults in which no fault excuses every change of the film."""
    samples = [
        not causes.is_touched(film["film"], [], time)
        for phase in history.list_phases("faults")
        for time in range(round(phase.start), round(phase.end))
        for film in history.list_records("films")[0]["watched"]
    ]
    return round(sum(samples) / max(1, len(samples)), 2)


def measure_waits(history: History) -> Json:
    """P6: the time from a seek or switch to its first segment. An interrupted wait counts once it exceeds 4 s."""
    starts = {
        (request["viewer"], request["body"]["generation"]): request["start"]
        for request in reversed(history.list_requests("statement"))
    }
    last_requests: dict[tuple[str, int], Json] = {}
    for request in history.list_requests("segment"):
        key = (request["viewer"], request["generation"])
        if request.get("is_awaited") and request["generation"] > 1 and key in starts:
            last_requests[key] = request
    waits = defaultdict(list)
    for key, request in last_requests.items():
        wait_s = request["time"] - starts[key]
        if request["status"] == 200 or wait_s > PROMISED_WAIT_S:
            has_recent_fault = history.list_faults(request["time"] - FAULT_EFFECT_S, request["time"])
            waits["with_faults" if has_recent_fault else "without_faults"].append(wait_s)
    return {name: summarize_waits(sorted(values)) for name, values in waits.items()}


def summarize_waits(sorted_waits: list[float]) -> Json:
    count = len(sorted_waits)
    percentiles = {f"p{rank}_s": round(sorted_waits[math.ceil(count * rank / 100) - 1], 2) for rank in (50, 99)}
    return {"count": count, **percentiles}

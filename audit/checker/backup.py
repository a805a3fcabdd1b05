"""An upload ends with a kept film, a backup has every kept film's bytes, and a restore brings all of it back."""

import math
from collections.abc import Iterator

from audit.checker.access import find_publication_time, list_revocations
from audit.checker.durability import Losses, get_library_copy_count
from audit.checker.history import History, Violation
from audit.checker.library import SourceCopyCounts, list_source_reports
from audit.checker.member_state import is_device_lost, list_restored_requests
from audit.records import CHUNK_PROFILE, Json, StoredFile

# From the end of a fault until the commands must work again.
RECOVERY_S = 30


def has_recent_fault(history: History, command: Json) -> bool:
    """All hosts are up again before any command that follows the fleet's restart."""
    faults = history.list_faults(command["start"] - RECOVERY_S, command["end"])
    return any(fault["kind"] != "fleet_restart" or fault["time"] > command["start"] for fault in faults)


def check_uploads(history: History) -> Iterator[Violation]:
    counts = SourceCopyCounts(history)
    for film in history.list_records("uploaded_film"):
        first, second = film["commands"]
        if first["output"] != second["output"]:
            yield Violation("upload_duplicated", film)
        if counts.measure_age_s(film["film"], get_library_copy_count(history), first["end"]) == math.inf:
            yield Violation("upload_not_kept", film)
        for failure in first["failures"] + second["failures"]:
            # The exit code 2 says that the film is unplayable.
            if failure["exit_code"] == 2 or not has_recent_fault(history, failure):
                yield Violation("command_failed", failure)


def list_harmed_films(history: History) -> set[str]:
    """Return the films of which a chunk has been damaged, or has lost all its copies."""
    damaged_files = (StoredFile(*damage["file"]) for damage in history.list_records("damage"))
    return {file.film for file in damaged_files if file.profile == CHUNK_PROFILE} | Losses(history).list_lost_sources()


def check_backups(history: History) -> Iterator[Violation]:
    """history has all films."""
    films = [*history.list_films(), *history.list_records("trashed_film", "uploaded_film")]
    digests = {film["film"]: film["file_digest"] for film in films}
    kept_times = {film["film"]: film["commands"][0]["end"] for film in history.list_records("uploaded_film")}
    reports, harmed_films = list_source_reports(history), list_harmed_films(history)
    for film in history.list_films():
        if times := [report["time"] for report in reports.get(film["film"], []) if report["state"] == "kept"]:
            kept_times[film["film"]] = times[0]
    previous_films: set[str] = set()
    for backup in history.list_records("backup"):
        for film_id, file_digests in backup["films"].items():
            if digests[film_id] not in file_digests:
                yield Violation("wrong_bytes_in_backup", backup | {"film": film_id})
        is_explained = has_recent_fault(history, backup) or any(film in backup["errors"] for film in harmed_films)
        if backup["exit_code"] != 0 and not is_explained:
            yield Violation("command_failed", backup)
        kept_films = {film for film, time in kept_times.items() if time < backup["start"] and backup["exit_code"] == 0}
        for film_id in (kept_films | previous_films) - backup["films"].keys():
            yield Violation("film_missing_in_backup", backup | {"film": film_id})
        previous_films = set(backup["films"])
    yield from check_restores(history, digests, set(kept_times), harmed_films)


def fails_only_for_lost_films(restore: Json, harmed_films: set[str]) -> bool:
    """Return whether each failure of restore is a film that faults destroyed before any backup had copied it."""
    lost_count = sum(film in restore["errors"] for film in harmed_films - restore["backup"]["films"].keys())
    return bool(lost_count and restore["exit_code"] == 1 and restore["output"].endswith(f", {lost_count} failed\n"))


def check_restores(
    history: History, digests: dict[str, str], required_films: set[str], harmed_films: set[str]
) -> Iterator[Violation]:
    """check_positions() judges the positions."""
    reads = {read["film"]: read for read in list_restored_requests(history, "file") if read["status"] == 200}
    for restore in history.list_records("restore"):
        if restore["exit_code"] != 0 and not fails_only_for_lost_films(restore, harmed_films):
            yield Violation("command_failed", restore)
        for film in (required_films & restore["backup"]["films"].keys()) | reads.keys():
            if reads.get(film, {}).get("digest") != digests[film]:
                yield Violation("film_not_restored", {"film": film, "read": reads.get(film)})
    for probe in list_restored_requests(history, "device_probe"):
        revocations = list_revocations(history, probe)
        if probe["status"] == 200 and any(
            item["status"] == 200 or (item["status"] == 202 and find_publication_time(history, item) < math.inf)
            for item in revocations
        ):
            yield Violation("revoked_access_served", probe)
        elif probe["status"] != 200 and not revocations and not is_device_lost(history, probe):
            yield Violation("device_not_restored", probe)

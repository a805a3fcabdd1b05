"""A kept film's chunks are the file's, its reported state is what the disks hold, and it is repaired."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from audit.checker.copies import CopyTable, list_damaged_digests, list_inventory_files
from audit.checker.durability import get_library_copy_count
from audit.checker.history import CLOCK_TOLERANCE_S, History, Violation
from audit.records import CHUNK_PROFILE, ORIGINAL_FILE, SOURCE_CHUNK_SIZE, Json, SegmentKey, SpanKey, is_chunk

WHOLE_STATES = ("kept", "degraded")
# The default of source.check_interval_s, and the time for a check.
STATE_DELAY_S = 120 + 5


def list_source_reports(history: History) -> dict[str, list[Json]]:
    """Return the `source` members of each film, in order, with the time of each."""
    reports: dict[str, list[Json]] = {}
    for request in history.list_requests("film_status"):
        if "state" in (source := request.get("reply", {}).get("source") or {}):
            reports.setdefault(request["film"], []).append(source | {"time": request["time"]})
    return reports


def is_reported_whole(reports: list[Json], time: float) -> bool:
    states = [report["state"] for report in reports if report["time"] < time]
    return bool(states) and states[-1] in WHOLE_STATES


def get_chunk_span(film: str, index: int) -> SpanKey:
    return SpanKey(film, ORIGINAL_FILE, index * SOURCE_CHUNK_SIZE, (index + 1) * SOURCE_CHUNK_SIZE)


def list_chunk_keys(film: str, track: str) -> list[SegmentKey]:
    """track ends with the file's size. The film's torrent must have one file."""
    return [SegmentKey(film, track, index) for index in range(-(-int(track.split("-")[-1]) // SOURCE_CHUNK_SIZE))]


def list_stored_chunks(history: History) -> set[tuple[str, SpanKey, str]]:
    """Return the host, range and digest of every inventoried chunk that no fault has damaged."""
    damaged_digests = list_damaged_digests(history)
    return {
        (inventory["host"], get_chunk_span(file.film, file.segment_index), file.digest)
        for inventory in history.list_records("inventory")
        for file in list_inventory_files(inventory)
        if file.profile == CHUNK_PROFILE and file.digest not in damaged_digests
    }


def check_stored_chunks(history: History, span_digests: dict[SpanKey, str]) -> Iterator[Violation]:
    for host, key, digest in sorted(list_stored_chunks(history)):
        if digest != span_digests[key]:
            yield Violation("wrong_source_stored", {"host": host, "key": key, "digest": digest})


class SourceCopyCounts:
    """The number of copies of each film's rarest chunk, over time."""

    def __init__(self, history: History) -> None:
        self._changes: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(0.0, 0)])
        table = CopyTable()
        tracks: dict[str, str] = {}
        for record, _ in table.replay_history(history):
            if record["type"] == "inventory":
                files = list_inventory_files(record)
                tracks |= {file.film: file.rendition for file in files if is_chunk(file.get_key())}
            elif record["type"].startswith("source_chunk_"):
                tracks[record["film"]] = record["rendition"]
            elif record["type"] != "source_purged":
                continue
            for film, track in tracks.items():
                copy_count = min(map(table.count_copies, list_chunk_keys(film, track)))
                if copy_count != self._changes[film][-1][1]:
                    self._changes[film].append((record["time"], copy_count))

    def measure_age_s(self, film: str, copy_count: int, time: float) -> float:
        """Return how long before time the film last had at least copy_count copies; infinity if it never had."""
        changes = [change for change in self._changes[film] if change[0] <= time + CLOCK_TOLERANCE_S]
        ends = [start for start, _ in changes[1:]] + [time]
        ages_s = (max(0, time - end) for (_, count), end in zip(changes, ends) if count >= copy_count)
        return min(ages_s, default=float("inf"))


def list_report_ages_s(history: History) -> Iterator[tuple[Json, float]]:
    """Yield each report of a whole film, and how long ago the disks last had the copies that it claims."""
    counts, kept_copy_count = SourceCopyCounts(history), get_library_copy_count(history)
    for film, reports in list_source_reports(history).items():
        for report in reports:
            if report["state"] in WHOLE_STATES:
                copy_count = max(report["copy_count"], kept_copy_count if report["state"] == "kept" else 1)
                yield report | {"film": film}, counts.measure_age_s(film, copy_count, report["time"])


def check_source_reports(history: History) -> Iterator[Violation]:
    for report, age_s in list_report_ages_s(history):
        if age_s > STATE_DELAY_S:
            yield Violation("source_state_wrong", report)


class FinalFilmState(NamedTuple):
    file_read: Json
    last_report: Json
    is_whole: bool
    copy_count: int


def list_final_film_states(history: History) -> Iterator[FinalFilmState]:
    """Yield each film that the last phase read, with its state by the last inventory of each host."""
    inventories = {inventory["host"]: inventory for inventory in history.list_records("inventory")}
    files = [file for inventory in inventories.values() for file in list_inventory_files(inventory)]
    damaged_digests, reports = list_damaged_digests(history), list_source_reports(history)
    for read in history.list_records("file_read"):
        film, last = read["film"], reports[read["film"]][-1]
        chunks = [file for file in files if file.film == film and file.profile == CHUNK_PROFILE]
        indexes = range(-(-last["size_bytes"] // SOURCE_CHUNK_SIZE))
        is_whole = set(indexes) <= {chunk.segment_index for chunk in chunks if chunk.digest not in damaged_digests}
        file_counts = Counter(chunk.segment_index for chunk in chunks)
        yield FinalFilmState(read, last, is_whole, min((file_counts[index] for index in indexes), default=0))


def check_kept_films(history: History) -> Iterator[Violation]:
    for read, last, is_whole, copy_count in list_final_film_states(history):
        evidence = {"film": read["film"], "report": last, "copy_count_on_disks": copy_count}
        if last["copy_count"] > copy_count:
            yield Violation("source_state_wrong", evidence)
        elif is_whole and last["state"] != "kept":
            yield Violation("kept_film_not_repaired", evidence)
        if is_whole and not read["is_complete"]:
            yield Violation("kept_film_unreadable", read)

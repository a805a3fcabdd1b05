"""A film that was reported as kept stays whole and is repaired, and its reported state is what the disks hold."""

from collections import Counter
from collections.abc import Iterator

from audit.checker.durability import DISK_REPLACEMENTS
from audit.checker.history import History, Violation
from audit.records import ORIGINAL_FILE, SOURCE_CHUNK_SIZE, Json, SpanKey

# A reported state may not yet reflect a fault that ended this recently.
STATE_DELAY_S = 15


def list_source_reports(history: History) -> dict[str, list[Json]]:
    """Return the `source` members of each film, in order, with the time of each."""
    reports: dict[str, list[Json]] = {}
    for request in history.list_requests("film_status"):
        if source := request.get("reply", {}).get("source"):
            reports.setdefault(request["film"], []).append(source | {"time": request["time"]})
    return reports


def get_chunk_span(film: str, index: int) -> SpanKey:
    return SpanKey(film, ORIGINAL_FILE, index * SOURCE_CHUNK_SIZE, (index + 1) * SOURCE_CHUNK_SIZE)


def list_stored_chunks(history: History) -> set[tuple[str, SpanKey, str]]:
    """Return the host, range and digest of every inventoried chunk that no fault has damaged."""
    damaged_digests = {damage["digest"] for damage in history.list_records("damage")}
    return {
        (inventory["host"], get_chunk_span(film, index), digest)
        for inventory in history.list_records("inventory")
        for film, _, index, digest in inventory.get("chunks", [])
        if digest not in damaged_digests
    }


def check_stored_chunks(history: History, span_digests: dict[SpanKey, str]) -> Iterator[Violation]:
    for host, key, digest in sorted(list_stored_chunks(history)):
        if digest != span_digests[key]:
            yield Violation("wrong_source_stored", {"host": host, "key": key, "digest": digest})


def count_destroyed_copies(history: History, film: str, index: int, since: float) -> int:
    """Return the number of hosts whose disk was replaced after since, or that had a damaged copy of the chunk then."""
    damages = [
        damage
        for damage in history.list_records("damage")
        if damage["key"][0] == film and damage["key"][1].startswith("file-") and damage["key"][2] == index
    ]
    damaged_digests = {damage["digest"] for damage in damages}
    hosts = {fault["host"] for fault in history.list_faults(since, float("inf")) if fault["kind"] in DISK_REPLACEMENTS}
    for record in history.list_records("inventory", "source_chunk_removed"):
        if record["type"] == "inventory":
            is_damaged = any(digest in damaged_digests for *_, digest in record.get("chunks", []))
        else:
            is_rejected = (record["film"], record["index"], record["reason"]) == (film, index, "checksum")
            is_damaged = is_rejected and any(damage["host"] == record["host"] for damage in damages)
        if is_damaged and record["time"] > since:
            hosts.add(record["host"])
    return len(hosts)


def check_kept_films(history: History) -> Iterator[Violation]:
    """Compare the reports with the last inventory of each host. The film's torrent must have one file."""
    inventories = {inventory["host"]: inventory for inventory in history.list_records("inventory")}
    damaged_digests = {damage["digest"] for damage in history.list_records("damage")}
    reads = {read["film"]: read for read in history.list_records("file_read")}
    for film, reports in list_source_reports(history).items():
        if not (kept_reports := [report for report in reports if report["state"] == "kept"]):
            continue
        kept, last = kept_reports[-1], reports[-1]
        chunks = [chunk for inventory in inventories.values() for chunk in inventory["chunks"] if chunk[0] == film]
        indexes = range(-(-kept["size_bytes"] // SOURCE_CHUNK_SIZE))
        missing = set(indexes) - {index for _, _, index, digest in chunks if digest not in damaged_digests}
        for index in sorted(missing):
            if count_destroyed_copies(history, film, index, kept["time"] - STATE_DELAY_S) < kept["copy_count"]:
                yield Violation("kept_film_lost", {"film": film, "chunk": index, "report": kept})
        if film not in reads:
            continue
        # Nobody can know of damage before a read or a scrub, so a damaged file counts as a copy.
        file_counts = Counter(index for _, _, index, _ in chunks)
        copy_count = min(file_counts[index] for index in indexes)
        evidence = {"film": film, "report": last, "copy_count_on_disks": copy_count}
        if last["copy_count"] > copy_count:
            yield Violation("source_state_wrong", evidence)
        elif not missing and last["state"] != "kept":
            yield Violation("kept_film_not_repaired", evidence)
        if not missing and reads[film]["is_stalled"]:
            yield Violation("kept_film_unreadable", reads[film])

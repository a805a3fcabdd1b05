"""A film that is removed or released stays on its disks, and comes back without its swarm."""

from collections import Counter
from collections.abc import Iterator

from audit.checker.backup import check_uploads
from audit.checker.copies import list_damaged_digests, list_inventory_files
from audit.checker.durability import check_saved_copies
from audit.checker.fault_scope import touches_any_host
from audit.checker.history import History, Violation
from audit.records import CHUNK_PROFILE, Json, StoredFile

COMMAND_KINDS = ("remove", "undelete", "release", "keep")
# A host notices the loss of etcd within 2.5 s, and asks its peers within another second.
LISTING_DELAY_S = 5


def split_trashed_films(history: History) -> tuple[History, History]:
    """Return the history of the watched films, and that of the trashed and uploaded films without their segments."""
    film_ids = {record["film"] for record in history.list_records("trashed_film", "uploaded_film")}
    watched, trashed = History(), History()
    for record in history.list_records(*history.records):
        if record["type"] == "inventory":
            files = list_inventory_files(record)
            chunks = [file for file in files if file.film in film_ids and file.profile == CHUNK_PROFILE]
            watched.add_record(record | {"files": [file for file in files if file.film not in film_ids]})
            trashed.add_record(record | {"files": chunks})
        elif (film := StoredFile(*record["file"]).film if record["type"] == "damage" else record.get("film")) is None:
            watched.add_record(record)
            trashed.add_record(record)
        elif film not in film_ids:
            watched.add_record(record)
        elif not record["type"].startswith("segment_"):
            trashed.add_record(record)
    return watched, trashed


def check_trashed_films(history: History) -> Iterator[Violation]:
    """history is the second result of split_trashed_films."""
    yield from check_saved_copies(history)
    yield from check_uploads(history)
    yield from check_listings(history)
    for film in history.list_records("trashed_film", "uploaded_film"):
        yield from check_bytes(history, film)
        yield from check_return(history, film)


def list_judged_listings(history: History) -> Iterator[tuple[Json, bool]]:
    """Yield each answered probe whose host had to know the film's last command, and whether that lists the film."""
    for probe in history.list_requests("listing_probe"):
        commands = [
            command
            for command in history.list_requests("remove", "undelete")
            if command["film"] == probe["film"] and command["start"] < probe["time"]
        ]
        if probe["status"] not in (200, 404) or not commands or commands[-1]["status"] != 200:
            continue
        start = probe["start"] - LISTING_DELAY_S
        is_cut_off = any(
            fault["kind"] in ("partition", "pause", "slow_cpu") and touches_any_host(fault, [probe["host"]])
            for fault in history.list_faults(start, probe["time"])
        )
        if commands[-1]["time"] < start and not is_cut_off:
            yield probe, commands[-1]["kind"] == "undelete"


def check_listings(history: History) -> Iterator[Violation]:
    for probe, is_listed in list_judged_listings(history):
        if (probe["status"] == 200) != is_listed:
            yield Violation("undeleted_film_missing" if is_listed else "removed_film_listed", probe)


def check_bytes(history: History, film: Json) -> Iterator[Violation]:
    allowed_digests = list_damaged_digests(history) | set(film["chunk_digests"])
    for inventory in history.list_records("inventory"):
        for file in list_inventory_files(inventory):
            if file.film == film["film"] and file.digest not in allowed_digests:
                yield Violation("wrong_source_stored", {"host": inventory["host"], "file": file})
    for read in history.list_requests("file"):
        if read["film"] == film["film"] and read["status"] == 200 and read["digest"] != film["file_digest"]:
            yield Violation("wrong_bytes_on_link", read)


def check_return(history: History, film: Json) -> Iterator[Violation]:
    inventories = {inventory["host"]: inventory for inventory in history.list_records("inventory")}
    stored_digests = {
        file.digest
        for inventory in inventories.values()
        for file in list_inventory_files(inventory)
        if file.film == film["film"]
    }
    for read in history.list_records("trashed_film_read", "uploaded_film_read"):
        if read["film"] == film["film"] and not read["is_complete"] and stored_digests >= set(film["chunk_digests"]):
            yield Violation(
                "undeleted_film_unreadable" if film["type"] == "trashed_film" else "kept_film_unreadable", read
            )


def measure_trash_coverage(history: History) -> Json:
    commands = history.list_requests(*COMMAND_KINDS)
    return {
        "confirmed_film_commands": Counter(command["kind"] for command in commands if command["status"] == 200),
        "judged_listings": Counter(probe["status"] for probe, _ in list_judged_listings(history)),
        "uploaded_films_read": sum(read["is_complete"] for read in history.list_records("uploaded_film_read")),
        "undeleted_films_read": sum(read["is_complete"] for read in history.list_records("trashed_film_read")),
    }

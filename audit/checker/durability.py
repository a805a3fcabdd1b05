"""P2: a saved segment or source chunk stays saved, and a saved segment is served after a restart or an upgrade."""

import math
from collections import defaultdict
from collections.abc import Iterator

from audit.checker.copies import (
    REMOVALS,
    SAVES,
    CopyTable,
    Removal,
    is_same_profile,
    list_damaged_digests,
    list_inventory_files,
)
from audit.checker.history import CLOCK_TOLERANCE_S, History, Violation
from audit.records import Json, SegmentKey, StoredFile, get_segment_key, is_chunk

DISK_REPLACEMENTS = ("empty_disk", "old_disk")
# A host may drop its copy this long after another host has confirmed its own.
CONFIRMATION_LIFETIME_S = 15
# A file can be damaged this long before its save is logged.
SAVE_LOG_DELAY_S = 1


class SaveTimes:
    def __init__(self, history: History) -> None:
        self._saves = defaultdict(list)
        for save in history.list_records(*SAVES):
            self._saves[get_segment_key(save)].append(save)
        # A host can be killed after it has written a file, and before it logs that.
        self._inventory_times: dict[tuple[SegmentKey, str | None], float] = {}
        for inventory in history.list_records("inventory"):
            for file in list_inventory_files(inventory):
                self._inventory_times.setdefault((file.get_key(), file.profile), inventory["time"])
        self._remux_times: dict[tuple[SegmentKey, str | None], float] = {}
        holders = {(save["host"], save["film"]) for save in history.list_records("source_chunk_saved")}
        for inventory in history.list_records("inventory"):
            files = list_inventory_files(inventory)
            holders |= {(inventory["host"], file.film) for file in files if is_chunk(file.get_key())}
        for remux in history.list_records("segment_remuxed"):
            if remux["rendition"].endswith(("source", "-surround")) and (remux["host"], remux["film"]) in holders:
                self._remux_times.setdefault((get_segment_key(remux), remux.get("profile")), remux["time"])

    def list_saves(self, record: Json) -> list[Json]:
        """Return the saves of the segment or chunk that record names, in order."""
        saves = self._saves[get_segment_key(record)]
        return [save for save in saves if is_same_profile(save.get("profile"), record.get("profile"))]

    def find_first_time(self, record: Json) -> float:
        inventory_time = self._inventory_times.get((get_segment_key(record), record.get("profile")), math.inf)
        return float(min([inventory_time, *(save["time"] for save in self.list_saves(record))]))

    def find_availability_time(self, request: Json) -> float:
        """Only `source` and alternate audio may be made for a request instead, by a host with the film's chunks."""
        remux_time = self._remux_times.get((get_segment_key(request), request.get("profile")), math.inf)
        return min(self.find_first_time(request), remux_time)

    def count_concurrent_saves(self, removal: Json) -> int:
        """Return the number of other hosts whose save may precede removal, although their clocks say otherwise."""
        saves = (save for save in self.list_saves(removal) if 0 <= save["time"] - removal["time"] <= CLOCK_TOLERANCE_S)
        return len({save["host"] for save in saves} - {removal["host"]})


class DurabilityCheck:
    """A copy leaves a host only by damage, a disk replacement, a move that leaves enough, or a segment's eviction."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._saves = SaveTimes(history)
        self._damaged_digests = list_damaged_digests(history)
        # The time and profile of the damage to each host's current file.
        self._damages: dict[tuple[str, SegmentKey], tuple[float, str]] = {}
        self._destroyed_at: dict[SegmentKey, float] = {}
        self._replaced_hosts: set[str] = set()

    def list_violations(self) -> Iterator[Violation]:
        for record, removals in CopyTable().replay_history(self._history, "damage", "fault_start"):
            if record["type"] == "damage":
                self._add_damage(record, StoredFile(*record["file"]))
            elif record["type"] == "fault_start" and record["kind"] in DISK_REPLACEMENTS:
                self._replaced_hosts.add(record["host"])
            elif record["type"] == "inventory":
                yield from self._check_inventory(record, removals)
            elif record["type"] in REMOVALS and not self._history.is_earlier_release(record["host"], record["time"]):
                for removal in removals:
                    evidence = record | {"rendition": removal.key.rendition, "index": removal.key[2]}
                    if check := self._judge_removal(evidence, removal):
                        yield Violation(check, evidence | {"remaining_count": removal.remaining_count})
            elif record["type"] in SAVES and (file := (record["host"], get_segment_key(record))) in self._damages:
                time, profile = self._damages[file]
                if record["time"] > time + SAVE_LOG_DELAY_S and is_same_profile(profile, record.get("profile")):
                    del self._damages[file]

    def _add_damage(self, record: Json, file: StoredFile) -> None:
        self._damages[record["host"], file.get_key()] = (record["time"], file.profile)

    def _check_inventory(self, inventory: Json, removals: list[Removal]) -> Iterator[Violation]:
        host = inventory["host"]
        for key, _, _ in removals:
            if host in self._replaced_hosts or (host, key) in self._damages:
                self._destroyed_at[key] = inventory["time"]
            else:
                check = "kept_film_lost" if is_chunk(key) else "saved_segment_lost"
                yield Violation(check, {"host": host, "key": key, "time": inventory["time"]})
        self._replaced_hosts.discard(host)
        # Damage returns with old_disk, because the snapshot has hard links.
        for file in list_inventory_files(inventory):
            if file.digest in self._damaged_digests:
                self._add_damage(inventory, file)

    def _judge_removal(self, record: Json, removal: Removal) -> str | None:
        """Return the name of the check that the logged removal fails. No film of the audit leaves the trash."""
        key = removal.key
        if record["reason"] == "checksum" and (record["host"], key) in self._damages:
            self._destroyed_at[key] = record["time"]
            return None
        if record["reason"] == "evicted":
            return "kept_film_evicted" if is_chunk(key) else None
        if record["reason"] != "moved":
            return "intact_segment_removed"
        if record["time"] < self._destroyed_at.get(key, -math.inf) + CONFIRMATION_LIFETIME_S:
            return None
        copy_count = removal.remaining_count + self._saves.count_concurrent_saves(record)
        if is_chunk(key):
            return "kept_copy_dropped" if copy_count < get_library_copy_count(self._history) else None
        return "last_copy_dropped" if copy_count == 0 else None


def get_library_copy_count(history: History) -> int:
    host_count = len({record["host"] for record in history.list_records("host")})
    return 3 if host_count >= 10 else min(host_count, 2)


def check_saved_copies(history: History) -> Iterator[Violation]:
    return DurabilityCheck(history).list_violations()


class Losses:
    """The periods in which a segment that had been saved had no copy on any host."""

    def __init__(self, history: History) -> None:
        self._periods: dict[SegmentKey, list[list[float]]] = defaultdict(list)
        for record, removals in CopyTable().replay_history(history):
            if record["type"] in SAVES:
                for period in self._periods.get(get_segment_key(record), []):
                    period[1] = min(period[1], record["time"] + CLOCK_TOLERANCE_S)
            for removal in removals:
                if removal.remaining_count == 0:
                    self._periods[removal.key].append([record["time"] - CLOCK_TOLERANCE_S, math.inf])

    def was_lost(self, key: SegmentKey, start: float, end: float) -> bool:
        return any(lost_at <= end and start <= saved_at for lost_at, saved_at in self._periods.get(key, []))

    def list_lost_sources(self) -> set[str]:
        return {key.film for key in self._periods if is_chunk(key)}

    def has_film_lost_segment(self, film: str, time: float) -> bool:
        return any(key.film == film and not is_chunk(key) and self.was_lost(key, 0, time) for key in self._periods)


def check_served_after_save(history: History) -> Iterator[Violation]:
    saves = SaveTimes(history)
    for request in history.list_requests("segment"):
        if (
            request["status"] in (200, 206)
            and saves.find_availability_time(request) > request["time"] + CLOCK_TOLERANCE_S
        ):
            yield Violation("served_before_saved", request)


def check_refetches(history: History) -> Iterator[Violation]:
    """A segment that is intact on some disk at the fleet's restart or upgrade is served again, unless it is evicted."""
    damaged_digests = list_damaged_digests(history)
    for refetch in history.list_records("refetch"):
        restarts = {
            fault["host"]: fault for fault in history.list_records("fault") if fault["kind"] == refetch["fault"]
        }
        # A film that has moved starts with nothing saved. check_upgrade() judges the move.
        moves = [move for move in history.list_records("film_moved") if move["time"] < refetch["time"]]
        if any((move["film"], move["previous_profile"]) == (refetch["film"], refetch["profile"]) for move in moves):
            continue
        intact_keys = {
            file.get_key()
            for inventory in history.list_records("inventory")
            if (restart := restarts.get(inventory["host"])) and restart["start"] <= inventory["time"] <= restart["time"]
            for file in list_inventory_files(inventory)
            if file.digest not in damaged_digests and file.profile == refetch["profile"]
        }
        start = min((restart["start"] for restart in restarts.values()), default=0)
        evicted_keys = {
            get_segment_key(removal)
            for removal in history.list_records("segment_removed")
            if removal["reason"] == "evicted" and start <= removal["time"] <= refetch["time"]
        }
        for key in sorted({SegmentKey(*key) for key in refetch["unserved"]} & intact_keys - evicted_keys):
            check = "not_served_after_upgrade" if refetch["fault"] == "upgrade" else "not_served_after_restart"
            yield Violation(check, {"key": key})

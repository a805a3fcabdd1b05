"""P2: a saved segment stays saved, and is served after a restart."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from audit.checker.history import CLOCK_TOLERANCE_S, History, Violation
from audit.records import Json, SegmentKey, get_segment_key

DISK_REPLACEMENTS = ("empty_disk", "old_disk")
# A host may drop its copy this long after another host has confirmed its own.
CONFIRMATION_LIFETIME_S = 15


def list_inventory_keys(inventory: Json) -> set[SegmentKey]:
    return {SegmentKey(*segment[:3]) for segment in inventory["segments"]}


def find_first_save_times(history: History) -> dict[SegmentKey, float]:
    return {get_segment_key(event): event["time"] for event in reversed(history.list_records("segment_saved"))}


def has_concurrent_save(removal: Json, saves: list[Json]) -> bool:
    """Return whether another host's save may precede removal, although its clock says otherwise."""
    times = (save["time"] for save in saves if save["host"] != removal["host"])
    return any(0 <= time - removal["time"] <= CLOCK_TOLERANCE_S for time in times)


class SavedSetChange(NamedTuple):
    record: Json
    # The segments that record removes from the saved set of its host.
    removed_keys: set[SegmentKey]
    # Those of removed_keys that no other host has saved.
    lost_keys: set[SegmentKey]


def replay_saved_sets(history: History) -> Iterator[SavedSetChange]:
    """Follow each host's saved set through its log, and through the inventories taken while the host is down."""
    saved: dict[str, set[SegmentKey]] = defaultdict(set)
    for record in history.list_records("segment_saved", "segment_removed", "damage", "fault_start", "inventory"):
        host, removed_keys = record["host"], set()
        match record["type"]:
            case "segment_saved":
                saved[host].add(get_segment_key(record))
            case "segment_removed":
                removed_keys = {get_segment_key(record)}
                saved[host] -= removed_keys
            case "inventory":
                removed_keys, saved[host] = saved[host] - list_inventory_keys(record), list_inventory_keys(record)
        lost_keys = {key for key in removed_keys if not any(key in keys for keys in saved.values())}
        yield SavedSetChange(record, removed_keys, lost_keys)


def check_saved_segments(history: History) -> Iterator[Violation]:
    """A segment leaves a host only by eviction, damage, a disk replacement, or a move that leaves another copy."""
    # Damage persists across old_disk, because the snapshot has hard links.
    damaged: set[tuple[str, SegmentKey]] = set()
    destroyed_at: dict[SegmentKey, float] = {}
    replaced_hosts: set[str] = set()
    saves = defaultdict(list)
    for save in history.list_records("segment_saved"):
        saves[get_segment_key(save)].append(save)
    for record, removed_keys, lost_keys in replay_saved_sets(history):
        host = record["host"]
        match record["type"]:
            case "damage":
                damaged.add((host, SegmentKey(*record["key"])))
            case "fault_start" if record["kind"] in DISK_REPLACEMENTS:
                replaced_hosts.add(host)
            case "inventory":
                for key in sorted(removed_keys):
                    if host in replaced_hosts or (host, key) in damaged:
                        destroyed_at[key] = record["time"]
                    else:
                        yield Violation("saved_segment_lost", {"host": host, "key": key, "time": record["time"]})
                replaced_hosts.discard(host)
            case "segment_removed":
                key = get_segment_key(record)
                if record["reason"] == "checksum" and (host, key) in damaged:
                    destroyed_at[key] = record["time"]
                elif record["reason"] == "moved":
                    was_just_destroyed = record["time"] < destroyed_at.get(key, 0) + CONFIRMATION_LIFETIME_S
                    if lost_keys and not has_concurrent_save(record, saves[key]) and not was_just_destroyed:
                        yield Violation("last_copy_dropped", record)
                elif record["reason"] != "evicted":
                    yield Violation("intact_segment_removed", record)


def list_requests_for_lost_segments(history: History) -> list[Json]:
    """Return the requests during which their segment, although saved earlier, had no copy on any host."""
    loss_periods: dict[SegmentKey, list[list[float]]] = defaultdict(list)
    for record, _, lost_keys in replay_saved_sets(history):
        if record["type"] == "segment_saved":
            for period in loss_periods[get_segment_key(record)]:
                period[1] = min(period[1], record["time"] + CLOCK_TOLERANCE_S)
        for key in lost_keys:
            loss_periods[key].append([record["time"] - CLOCK_TOLERANCE_S, float("inf")])
    return [
        request
        for request in history.list_requests("segment")
        for start, end in loss_periods[get_segment_key(request)]
        if start <= request["time"] and request["start"] <= end
    ]


def check_served_after_save(history: History) -> Iterator[Violation]:
    save_times = find_first_save_times(history)
    for request in history.list_requests("segment"):
        save_time = save_times.get(get_segment_key(request), float("inf"))
        if request["status"] in (200, 206) and save_time > request["time"] + CLOCK_TOLERANCE_S:
            yield Violation("served_before_saved", request)


def check_restart(history: History) -> Iterator[Violation]:
    """Every requested segment that was intact on some disk at the fleet's restart must be served again."""
    damaged_digests = {damage["digest"] for damage in history.list_records("damage")}
    restarts = {fault["host"]: fault for fault in history.list_records("fault") if fault["kind"] == "fleet_restart"}
    intact_keys = {
        SegmentKey(*key)
        for inventory in history.list_records("inventory")
        if (restart := restarts.get(inventory["host"])) and restart["start"] <= inventory["time"] <= restart["time"]
        for *key, digest in inventory["segments"]
        if digest not in damaged_digests
    }
    for refetch in history.list_records("refetch"):
        for key in refetch["unserved"]:
            if SegmentKey(*key) in intact_keys:
                yield Violation("not_served_after_restart", {"key": key})

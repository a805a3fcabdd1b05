"""Follows every copy of every segment and source chunk, through the hosts' logs and the inventories of their disks."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from audit.checker.history import History
from audit.records import CHUNK_PROFILE, Json, SegmentKey, StoredFile, get_segment_key, is_chunk

SAVES = ("segment_saved", "source_chunk_saved")
REMOVALS = ("segment_removed", "source_chunk_removed", "source_purged")


class Copy(NamedTuple):
    host: str
    # None if the host's release logs no profile.
    profile: str | None


class Removal(NamedTuple):
    key: SegmentKey
    profile: str | None
    # The number of other hosts that have a copy.
    remaining_count: int


def is_same_profile(first: str | None, second: str | None) -> bool:
    return first is None or second is None or first == second


def list_inventory_files(inventory: Json) -> list[StoredFile]:
    return [StoredFile(*fields) for fields in inventory["files"]]


def list_damaged_digests(history: History) -> set[str]:
    return {StoredFile(*damage["file"]).digest for damage in history.list_records("damage")}


class CopyTable:
    """A damaged copy counts until its host removes it, because nobody can know of the damage before a read."""

    def __init__(self) -> None:
        self._copies: dict[SegmentKey, set[Copy]] = defaultdict(set)

    def count_copies(self, key: SegmentKey, profile: str | None = None) -> int:
        return len({copy.host for copy in self._copies[key] if is_same_profile(copy.profile, profile)})

    def list_host_copies(self, host: str) -> list[tuple[SegmentKey, str | None]]:
        return [(key, copy.profile) for key, copies in self._copies.items() for copy in copies if copy.host == host]

    def replay_history(self, history: History, *other_types: str) -> Iterator[tuple[Json, list[Removal]]]:
        """Apply and yield each record, with the copies that it removes from its host."""
        for record in history.list_records(*SAVES, *REMOVALS, "inventory", *other_types):
            removed: list[tuple[SegmentKey, str | None]] = []
            if record["type"] in SAVES:
                self._copies[get_segment_key(record)].add(Copy(record["host"], record.get("profile")))
            elif record["type"] == "source_purged":
                removed = self._apply_purge(record)
            elif record["type"] in REMOVALS:
                key, profile = get_segment_key(record), record.get("profile")
                self._copies[key] -= {
                    copy
                    for copy in self._copies[key]
                    if copy.host == record["host"] and is_same_profile(copy.profile, profile)
                }
                removed = [(key, profile)]
            elif record["type"] == "inventory":
                removed = self._apply_inventory(record)
            yield record, [Removal(key, profile, self.count_copies(key, profile)) for key, profile in removed]

    def _apply_purge(self, purge: Json) -> list[tuple[SegmentKey, str | None]]:
        removed: list[tuple[SegmentKey, str | None]] = []
        for key, copies in self._copies.items():
            purged_copies = {copy for copy in copies if copy.host == purge["host"]}
            if key.film == purge["film"] and is_chunk(key) and purged_copies:
                copies -= purged_copies
                removed.append((key, CHUNK_PROFILE))
        return removed

    def _apply_inventory(self, inventory: Json) -> list[tuple[SegmentKey, str | None]]:
        host, profiles = inventory["host"], defaultdict(list)
        for file in list_inventory_files(inventory):
            profiles[file.get_key()].append(file.profile)
        removed = []
        for key, copies in self._copies.items():
            for copy in [copy for copy in copies if copy.host == host]:
                copies.remove(copy)
                if not any(is_same_profile(copy.profile, profile) for profile in profiles.get(key, [])):
                    removed.append((key, copy.profile))
        for key, key_profiles in profiles.items():
            self._copies[key].update(Copy(host, profile) for profile in key_profiles)
        return removed

"""The records of all machines, on one time axis."""

import json
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from audit.records import FORMAT_VERSION, HOST_LOG_FILE_NAME, RECORDS_FILE_NAME, Json, read_records, remove_source_id
from audit.schedule import Phase

# The machines' clocks agree within this at the start of a run.
CLOCK_TOLERANCE_S = 0.25
# Other hosts can learn of a film's new profile from etcd before the host that wrote it has logged the move.
MOVE_LOG_DELAY_S = 1
SLOWING_FAULTS = ("slow_cpu", "slow_disk")
# A host judges its last eight comparisons, of which it makes one a second.
SLOWNESS_DETECTION_S = 8


class Violation(NamedTuple):
    check: str
    evidence: Json


@dataclass
class History:
    """records maps a record type or a logged event's name to its records, in order of time.

    Every record of a host has its address in `host`, and any host that a logged event names in `named_host`. A fault
    without `host` concerns the network or etcd.
    """

    records: dict[str, list[Json]] = field(default_factory=dict)
    _requests_by_kinds: dict[tuple[str, ...], list[Json]] = field(default_factory=dict)

    def add_record(self, record: Json) -> None:
        self._requests_by_kinds.clear()
        self.records.setdefault(record["type"], []).append(record)

    def list_records(self, *record_types: str) -> list[Json]:
        records = (record for name in record_types for record in self.records.get(name, []))
        return sorted(records, key=lambda record: float(record["time"]))

    def list_requests(self, *kinds: str) -> list[Json]:
        if kinds not in self._requests_by_kinds:
            requests = self.list_records("request")
            self._requests_by_kinds[kinds] = [request for request in requests if request["kind"] in kinds]
        return self._requests_by_kinds[kinds]

    def list_films(self) -> list[Json]:
        """Return each film's id in "film" and its file's name in "name"."""
        return [film for record in self.list_records("films") for film in [*record["watched"], record["archived"]]]

    def is_earlier_release(self, host: str, time: float) -> bool:
        return any(
            fault["kind"] == "upgrade" and fault["host"] == host and time < fault["time"]
            for fault in self.records.get("fault", [])
        )

    def list_phases(self, name: str) -> list[Phase]:
        phases = (Phase(*phase) for client in self.list_records("client") for phase in client["phases"])
        return [phase for phase in phases if phase.name == name]

    def list_faults(self, start: float, end: float) -> list[Json]:
        """Return the faults that overlap the period."""
        start, end = start - CLOCK_TOLERANCE_S, end + CLOCK_TOLERANCE_S
        return [fault for fault in self.records.get("fault", []) if fault["start"] <= end and fault["time"] >= start]


def read_log_events(log_path: Path, samples: list[Json]) -> Iterator[Json]:
    """Correct each event's time by the clock error of the sample before or after it, whichever fits."""
    log_sizes = [sample["log_size"] for sample in samples]
    offset = 0
    for line in log_path.read_bytes().splitlines(keepends=True):
        offset += len(line)
        index = min(bisect_left(log_sizes, offset), len(samples) - 1)
        sample_time = samples[index]["time"]
        try:
            event = json.loads(line)
        except ValueError:
            yield {"type": "malformed_log_line", "time": sample_time, "line": line.decode(errors="replace")}
            continue
        if "profile" in event:
            event["profile"] = remove_source_id(event["profile"])
        times: list[float] = [
            event["time"] - sample["clock_error_s"] for sample in samples[max(0, index - 1) : index + 1]
        ]
        previous_time: float = samples[max(0, index - 1)]["time"]
        yield event | {"type": event["event"], "time": min(times, key=lambda time: abs(time - previous_time))}


def add_slowness_changes(history: History) -> None:
    """A host that an injected fault has slowed steps aside, and returns minutes later. Both are part of that fault."""
    slowed_hosts = set()
    for event in history.list_records("host_slow", "host_no_longer_slow"):
        host, time = event["host"], event["time"]
        faults = history.list_faults(time - SLOWNESS_DETECTION_S, time)
        if event["type"] == "host_slow" and any(
            fault.get("host") == host and fault["kind"] in SLOWING_FAULTS for fault in faults
        ):
            slowed_hosts.add(host)
        if host in slowed_hosts:
            history.add_record({"type": "fault", "kind": "slowness_change", "host": host, "start": time, "time": time})
        if event["type"] == "host_no_longer_slow":
            slowed_hosts.discard(host)


def load_history(directory: Path) -> History:
    history = History()
    for path in sorted(directory.rglob(RECORDS_FILE_NAME)):
        if not (records := read_records(path)):
            continue
        if (version := records[0].get("version", FORMAT_VERSION)) != FORMAT_VERSION:
            raise ValueError(f"{path} has version {version}, expected {FORMAT_VERSION}")
        if records[0]["type"] == "host":
            samples = [record for record in records if record["type"] == "sample"]
            records += read_log_events(path.with_name(HOST_LOG_FILE_NAME), samples)
            address = records[0]["address"]
            records = [record | {"host": address, "named_host": record.get("host")} for record in records]
        for record in records:
            history.add_record(record)
    add_slowness_changes(history)
    upgrades = [fault for fault in history.list_records("fault") if fault["kind"] == "upgrade"]
    if upgrades and history.list_records("host_handshake_refused"):
        # The two releases have different host protocols, so they are partitioned until the last host is upgraded.
        history.add_record(
            {"type": "fault", "kind": "partition", "start": upgrades[0]["start"], "time": upgrades[-1]["time"]}
        )
    return history

"""A confirmed position or device survives the loss of any one host or site, and a restore."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations

from audit.checker.durability import DISK_REPLACEMENTS
from audit.checker.history import History, Violation
from audit.host.faults import OUTAGE_FAULTS
from audit.records import Json

# From a host's return until the others call it again, and from the loss of a disk until its shards have new copies.
RECONNECTION_S = 5
REPAIR_S = 20
WRITE_TIMEOUT_S = 3


def find_only_host(history: History, write_time: float) -> tuple[str | None, float]:
    """Return the one host that was not stopped or retiring at write_time, if any, and when the first other returned."""
    # A host learns of another's return only through etcd.
    faults = history.list_faults(write_time - RECONNECTION_S, write_time)
    start = min([write_time, *(fault["start"] for fault in faults if fault["kind"] == "etcd")]) - RECONNECTION_S
    faults = history.list_faults(start, write_time + WRITE_TIMEOUT_S)
    return_times = {fault["host"]: fault["time"] for fault in faults if fault["kind"] in ("terminate", "retire")}
    hosts = {record["host"] for record in history.list_records("host")} - return_times.keys()
    return (hosts.pop(), min(return_times.values())) if len(hosts) == 1 and return_times else (None, 0)


def may_be_lost(history: History, write_time: float, read: Json) -> bool:
    """Return whether all copies of what was written at write_time can have been missing, during read or for good."""
    sites = {
        record["host"]: record["host"] if record["site"] is None else record["site"]
        for record in history.list_records("host")
    }
    retirements = {(record["host"], round(record["time"])) for record in history.list_records("retired")}
    absent_sites, losses = set(), []
    for fault in history.list_faults(write_time - RECONNECTION_S, read["time"]):
        is_retired = any((fault.get("host"), round(fault["start"]) - offset_s) in retirements for offset_s in (0, 1))
        is_loss = fault["kind"] in DISK_REPLACEMENTS and not is_retired
        losses += [fault] if is_loss else []
        if fault["time"] + (REPAIR_S if is_loss else RECONNECTION_S) < read["start"]:
            continue
        if fault["kind"] == "partition":
            # One of three sites must refuse when it is alone. Hosts without a label cannot know that they are.
            if "hosts" not in fault or (read["host"] in fault["hosts"] and sites[read["host"]] == read["host"]):
                return True
            absent_sites |= {sites[host] for host in fault["hosts"]}
        if fault["kind"] in (*OUTAGE_FAULTS, "slow_cpu"):
            absent_sites.add(sites[fault["host"]])
    only_host, return_time = find_only_host(history, write_time)
    if only_host and (
        sites[only_host] in absent_sites
        or any(loss["host"] == only_host and loss["start"] < return_time + REPAIR_S for loss in losses)
    ):
        return True
    return len(absent_sites) > 1 or any(
        sites[first["host"]] != sites[second["host"]]
        and max(first["start"], second["start"]) < min(first["time"], second["time"]) + REPAIR_S
        for first, second in combinations(losses, 2)
    )


def list_restored_requests(history: History, *kinds: str) -> list[Json]:
    """Return the requests to the restored host, as if each had lasted as long as the last backup, which was whole."""
    return [
        request | {"start": restore["backup"]["start"], "time": restore["backup"]["end"], "is_restored": True}
        for restore in history.list_records("restore")
        for request in history.list_records("restored_request")
        if request["kind"] in kinds
    ]


def list_position_reads(history: History) -> Iterator[tuple[Json, Json | None, list[Json]]]:
    """Yield each answered read, the last write that was confirmed before it, and all that began before its end."""
    writes_by_member = defaultdict(list)
    for write in history.list_requests("write_position"):
        writes_by_member[write["member"]].append(write)
    for read in history.list_requests("read_position") + list_restored_requests(history, "read_position"):
        if read["status"] == 200 and read["reply"]["is_progress_known"]:
            writes = [write for write in writes_by_member[read["member"]] if write["start"] < read["time"]]
            confirmed = [write for write in writes if write["status"] == 200 and write["time"] < read["start"]]
            yield read, confirmed[-1] if confirmed else None, writes


def check_positions(history: History) -> Iterator[Violation]:
    """A member's positions increase. A write without a reply can take effect at any later time."""
    for read, confirmed, writes in list_position_reads(history):
        position_s = read["reply"]["position_s"]
        statuses = {write["body"]["position_s"]: write["status"] for write in writes}
        evidence = {name: value for name, value in read.items() if name != "reply"} | {"position_s": position_s}
        if position_s != 0 and position_s not in statuses:
            yield Violation("position_never_written", evidence)
        elif confirmed and position_s < confirmed["body"]["position_s"] and statuses.get(position_s) != 0:
            if not may_be_lost(history, confirmed["time"], read):
                yield Violation("confirmed_position_lost", evidence | {"write_time": confirmed["time"]})


def is_device_lost(history: History, request: Json) -> bool:
    return (
        "device_start" in request
        and request["status"] in (401, 403, 404)
        and may_be_lost(history, request["device_start"], request)
    )


def check_pairings(history: History) -> Iterator[Violation]:
    """A code works once. It is lost only with a change of the host that keeps it."""
    approved_codes = set()
    for request in history.list_requests("approve_code", "poll_pairing"):
        is_approved, is_approval = request["code"] in approved_codes, request["kind"] == "approve_code"
        if is_approval and request["status"] == 200:
            approved_codes.add(request["code"])
            if is_approved:
                yield Violation("code_used_twice", request)
        elif not (is_approval and is_approved) and "token" not in request.get("reply", {}):
            if not history.list_faults(request["code_start"] - REPAIR_S, request["time"]):
                yield Violation("pairing_failed", request)


def measure_position_coverage(history: History) -> Json:
    reads = [(read, confirmed) for read, confirmed, _ in list_position_reads(history) if confirmed]
    judged = [read for read, confirmed in reads if not may_be_lost(history, confirmed["time"], read)]
    return {
        "answered": len(reads),
        "judged": len(judged),
        "judged_during_faults": sum(bool(history.list_faults(read["start"], read["time"])) for read in judged),
        "judged_after_restore": sum("is_restored" in read for read in judged),
    }

"""A confirmed position or device survives the loss of any one host or site, and a restore."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations, product

from audit.checker.durability import DISK_REPLACEMENTS
from audit.checker.history import History, Violation
from audit.host.faults import OUTAGE_FAULTS
from audit.records import Json

# From a host's return until the others call it again, and from the loss of a disk until its shards have new copies.
RECONNECTION_S = 5
REPAIR_S = 20


def may_be_lost(history: History, write_time: float, read: Json) -> bool:
    """Return whether two disks can have lost what was written at write_time, or an old one can have hidden it."""
    sites = {
        record["host"]: record["host"] if record["site"] is None else record["site"]
        for record in history.list_records("host")
    }
    retirements = {(record["host"], round(record["time"])) for record in history.list_records("retired")}
    faults = history.list_faults(write_time - RECONNECTION_S, read["time"])
    losses = [
        fault
        for fault in faults
        if fault["kind"] in DISK_REPLACEMENTS
        and not any((fault["host"], round(fault["start"]) - offset_s) in retirements for offset_s in (0, 1))
    ]

    def is_in_other_site(fault: Json, loss: Json) -> bool:
        return bool(fault["kind"] == "partition" or sites[fault["host"]] != sites[loss["host"]])

    def is_before_repair(fault: Json, loss: Json) -> bool:
        return bool(max(fault["start"], loss["start"]) < min(fault["time"], loss["time"]) + REPAIR_S)

    # A host cannot tell that its disk is an old one until it has heard from both other replicas.
    absences = [
        fault
        for fault in faults
        if fault["kind"] in (*OUTAGE_FAULTS, "slow_cpu", "partition") and read["start"] < fault["time"] + RECONNECTION_S
    ]
    pairs = [*combinations(losses, 2), *product(absences, [loss for loss in losses if loss["kind"] == "old_disk"])]
    return any(is_in_other_site(fault, loss) and is_before_repair(fault, loss) for fault, loss in pairs)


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

"""A revocation ends a member's, a device's or a link's access on every host, and ends nothing else."""

import math
from collections.abc import Iterator

from audit.checker.durability import DISK_REPLACEMENTS
from audit.checker.fault_scope import touches_any_host
from audit.checker.history import CLOCK_TOLERANCE_S, History, Violation
from audit.host.faults import OUTAGE_FAULTS
from audit.records import Json

REVOCATION_DELAY_S = 5


def list_credentials(history: History) -> dict[str, Json]:
    """Return the open request of each viewing or link of a member, by its key."""
    openings = history.list_requests("open", "open_link")
    return {
        opening["reply"]["viewer_key"]: opening | {"viewer": opening["reply"]["viewer_key"]}
        for opening in openings
        if "member" in opening and opening["status"] == 200
    }


def list_revocations(history: History, credential: Json) -> list[Json]:
    """Return the attempts that can have revoked credential, which is a request with a member's token."""
    return [
        revocation
        for revocation in history.list_requests("revoke")
        if revocation.get("revoked_viewer", "") == credential.get("viewer")
        or revocation.get("revoked_device", "") == credential.get("device")
        or (
            revocation.get("revoked_member") == credential["member"]
            # A host can still act on a request that the client has given up.
            and (
                revocation.get("failure") == "TimeoutError"
                or credential["issue_start"] < revocation["time"] + CLOCK_TOLERANCE_S
            )
        )
    ]


def list_member_requests(history: History) -> Iterator[tuple[Json, Json, list[Json]]]:
    """Yield each request that relies on a member's token, the request that has the token, and its revocations."""
    credentials = list_credentials(history)
    revocations = {viewer: list_revocations(history, credential) for viewer, credential in credentials.items()}
    for request in history.list_records("request"):
        if "member" in request:
            yield request, request, list_revocations(history, request)
        elif (viewer := request.get("viewer")) in credentials:
            yield request, credentials[viewer], revocations[viewer]


def is_cut_off(partition: Json, revocation: Json, host: str) -> bool:
    """A revocation that was accepted without etcd (202) is known on its own side of a partition, and only there."""
    if revocation["status"] == 202 and "hosts" in partition:
        return (host in partition["hosts"]) != (revocation["host"] in partition["hosts"])
    return touches_any_host(partition, [host])


def find_publication_time(history: History, revocation: Json) -> float:
    """Return by when another host can have learned a revocation that only the hosts had (202); infinity if never.

    Until etcd has it, it is lost if every host has missed it or lost its disk, and unknown while the others are down.
    """
    start, end = revocation["start"], revocation["time"]
    end = max([end, *(fault["time"] for fault in history.list_faults(start, end) if fault["kind"] == "etcd")])
    outages = [
        fault for fault in history.list_faults(start, end + REVOCATION_DELAY_S) if fault["kind"] in OUTAGE_FAULTS
    ]
    hosts = {record["host"] for record in history.list_records("host")}
    if hosts - {fault["host"] for fault in outages}:
        return float(revocation["time"])
    end = max(fault["time"] for fault in outages)
    losses = [fault for fault in history.list_faults(start, end) if fault["kind"] in DISK_REPLACEMENTS]
    absences = [fault for fault in outages if fault["start"] < revocation["time"]]
    return float(end) if hosts - {fault["host"] for fault in losses + absences} else math.inf


def is_enforceable(history: History, revocation: Json, request: Json, credential: Json) -> bool:
    """Return whether the host had to know the revocation before it answered."""
    if revocation["status"] not in (200, 202) or credential["issue_end"] > revocation["start"]:
        return False
    known_at = find_publication_time(history, revocation) if revocation["status"] == 202 else revocation["time"]
    for fault in sorted(history.list_faults(known_at, request["time"]), key=lambda fault: float(fault["start"])):
        if (
            fault["kind"] == "partition"
            and is_cut_off(fault, revocation, request["host"])
            and fault["start"] <= known_at + REVOCATION_DELAY_S
        ):
            known_at = max(known_at, fault["time"])
    return bool(request["time"] > known_at + REVOCATION_DELAY_S)


def check_revocations(history: History) -> Iterator[Violation]:
    for request, credential, revocations in list_member_requests(history):
        # A link's retryable refusal is a 307.
        if 200 <= request["status"] < 400 and request["status"] != 307:
            enforceable = [item for item in revocations if is_enforceable(history, item, request, credential)]
            if enforceable and not is_delayed_by_pause(history, request, enforceable[0]):
                yield Violation("revoked_access_served", request | {"revocation": enforceable[0]})
        elif request.get("reply", {}).get("reason", "").endswith(("_revoked", "device_removed")):
            if not any(revocation["start"] <= request["time"] for revocation in revocations):
                yield Violation("unrevoked_access_refused", request)


def is_delayed_by_pause(history: History, request: Json, revocation: Json) -> bool:
    """Return whether the host was paused while it sent a reply that it had begun in time."""
    return request.get("answered_at", request["time"]) <= revocation["time"] + REVOCATION_DELAY_S and any(
        fault["kind"] == "pause" and fault["host"] == request["host"]
        for fault in history.list_faults(request["start"], request["time"])
    )


def list_requests_after_revocation(history: History) -> list[Json]:
    """Return the requests that a host may refuse for good, or end in mid-response."""
    return [
        request
        for request, _, revocations in list_member_requests(history)
        if any(revocation["start"] <= request["time"] for revocation in revocations)
    ]
